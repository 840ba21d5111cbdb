package dev.keel.lab.cluster.process.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.JsonSchemaFactory;
import com.networknt.schema.SpecVersion;
import com.networknt.schema.ValidationMessage;
import dev.keel.lab.cluster.process.fixture.Unchecked;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** A parsed OpenAPI description. An operation is named as in {@code GET /v1/topics/{topic}}. */
final class OpenApiDescription {
  private static final JsonSchemaFactory SCHEMAS =
      JsonSchemaFactory.getInstance(SpecVersion.VersionFlag.V202012);

  private final JsonNode document;
  private final Map<String, JsonNode> operations = new TreeMap<>();

  OpenApiDescription(String yaml) {
    document = Unchecked.get(() -> new YAMLMapper().readTree(yaml));
    for (var path : document.get("paths").properties()) {
      for (var method : path.getValue().properties()) {
        if (!method.getKey().equals("parameters")) {
          operations.put(
              method.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey(), method.getValue());
        }
      }
    }
  }

  Set<String> operations() {
    return operations.keySet();
  }

  List<String> queryFields(String operation) {
    return operation(operation)
        .path("parameters")
        .valueStream()
        .map(parameter -> resolve(parameter).get("name").asText())
        .toList();
  }

  /** A missing node if the operation takes no body. */
  JsonNode requestSchema(String operation) {
    return resolve(operation(operation).at("/requestBody/content/application~1json/schema"));
  }

  /** A missing node if no such response is described. */
  JsonNode responseSchema(String operation, int status, String mediaType) {
    JsonNode response =
        operation(operation).at("/responses/" + (status == 200 ? "200" : "default"));
    return resolve(resolve(response).path("content").path(mediaType).path("schema"));
  }

  JsonNode schema(String name) {
    return document.at("/components/schemas/" + name);
  }

  JsonNode resolve(JsonNode node) {
    return node.has("$ref") ? resolve(document.at(node.get("$ref").asText().substring(1))) : node;
  }

  static List<String> fieldsOf(JsonNode schema) {
    return schema.path("properties").propertyStream().map(Map.Entry::getKey).toList();
  }

  /** Stricter than the description, which lets a later release add fields. */
  Set<ValidationMessage> violations(JsonNode schema, JsonNode value) {
    ObjectNode root = schema.deepCopy();
    root.set("$defs", document.at("/components/schemas").deepCopy());
    for (JsonNode reference : root.findParents("$ref")) {
      String target = reference.get("$ref").asText();
      ((ObjectNode) reference).put("$ref", target.replace("components/schemas", "$defs"));
    }
    forbidOtherFields(root);
    return SCHEMAS.getSchema(root).validate(value);
  }

  private JsonNode operation(String name) {
    return requireNonNull(operations.get(name), name + " is not described.");
  }

  private static void forbidOtherFields(JsonNode node) {
    node.forEach(OpenApiDescription::forbidOtherFields);
    if (node.has("properties")) {
      ((ObjectNode) node).put("additionalProperties", false);
    }
  }
}

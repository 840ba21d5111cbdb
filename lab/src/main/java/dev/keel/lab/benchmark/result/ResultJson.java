package dev.keel.lab.benchmark.result;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keel.lab.benchmark.analysis.Scores;

/**
 * A result as one JSON object. Each figure is at the top level under its name, as a plain number
 * where it is one, and the details follow. A wait that never ended is the text {@code "Infinity"}.
 */
public final class ResultJson {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build();

  private ResultJson() {}

  public static String print(RunResult result) {
    Scores scores = result.scores();
    ObjectNode details = JSON.valueToTree(result);
    ObjectNode top = JSON.createObjectNode();
    top.put("correct", result.correct());
    top.put("meets_target", result.meetsTarget());
    top.put("violations", scores.violationCount());
    details.required("scores").properties().stream()
        .filter(figure -> figure.getValue().isValueNode())
        .forEach(figure -> top.set(figure.getKey(), figure.getValue()));
    top.put(
        "settle_s",
        scores.settleS().stream().map(Scores.Settling::seconds).max(Double::compare).orElse(null));
    top.set("handover_max_ms", JSON.valueToTree(scores.handoverMaxMs()));
    top.put(
        "extra_requests",
        result.faults().stream().mapToLong(RunResult.FaultResult::extraRequests).sum());
    Double repairS = result.repairS();
    top.set(
        "repair_s",
        JSON.valueToTree(repairS != null && repairS.isInfinite() ? "not reached" : repairS));
    top.put("events_per_core_s", result.cost().eventsPerCoreS());
    top.put("limited_by_generator", result.limitedByGenerator());
    top.setAll(details);
    return top.toString();
  }

  /** Reads what {@link #print} wrote. */
  public static RunResult parse(String json) {
    try {
      return JSON.readValue(json, RunResult.class);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          "That is not the result of a run: " + e.getOriginalMessage(), e);
    }
  }
}

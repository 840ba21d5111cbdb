package dev.keel.kafka;

import dev.keel.gateway.http.MemoryBudget;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.DescribeClusterRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.SaslAuthenticateRequest;
import org.apache.kafka.common.requests.SaslHandshakeRequest;

/** Parses one connection's requests, and says which of Kafka's APIs the listener has. */
final class KafkaRequestDispatcher {
  private record Api(ApiKeys key, int oldest, int newest) {}

  /**
   * Later versions name topics by id. librdkafka writes the present record format, and compresses,
   * only for a broker that lists Produce from version 0, Fetch and FindCoordinator.
   */
  private static final List<Api> APIS =
      List.of(
          new Api(ApiKeys.PRODUCE, 0, 12),
          new Api(ApiKeys.FETCH, 4, 12),
          new Api(ApiKeys.LIST_OFFSETS, 1, 7),
          new Api(ApiKeys.METADATA, 0, 9),
          new Api(ApiKeys.FIND_COORDINATOR, 0, 3),
          new Api(ApiKeys.SASL_HANDSHAKE, 0, 1),
          new Api(ApiKeys.SASL_AUTHENTICATE, 0, 2),
          new Api(ApiKeys.API_VERSIONS, 0, 4),
          new Api(ApiKeys.INIT_PRODUCER_ID, 0, 4),
          new Api(ApiKeys.DESCRIBE_CLUSTER, 0, 0));

  /** About what a request in progress holds, however short it is. */
  private static final int REQUEST_OVERHEAD_BYTES = 1 << 10;

  private static final SecureRandom PRODUCER_IDS = new SecureRandom();

  private final SaslSession sasl;
  private final MetadataResponder metadata;
  private final ProduceResponder produces;
  private final KafkaRefusalLog refusals;
  private boolean hasProduced;
  private boolean producesWithoutAcks;

  KafkaRequestDispatcher(
      SaslSession sasl,
      MetadataResponder metadata,
      ProduceResponder produces,
      KafkaRefusalLog refusals) {
    this.sasl = sasl;
    this.metadata = metadata;
    this.produces = produces;
    this.refusals = refusals;
  }

  /** Whether the last produce request had {@code acks=0}. */
  boolean producesWithoutAcks() {
    return producesWithoutAcks;
  }

  /** Throws if the request cannot be answered at all, and so its connection must close. */
  CompletableFuture<Optional<ByteBuffer>> dispatch(ByteBuffer frame, KafkaExchange exchange) {
    if (sasl.awaitsBareFrame()) {
      sasl.authenticateBare(frame);
      return CompletableFuture.completedFuture(Optional.of(ByteBuffer.allocate(0)));
    }
    ApiKeys key = ApiKeys.forId(frame.getShort(0));
    sasl.admit(key);
    short version = frame.getShort(Short.BYTES);
    BoundedRequestReader reader = new BoundedRequestReader(frame);
    var header = new RequestHeaderData(reader, key.requestHeaderVersion(version));
    int correlationId = header.correlationId();
    if (version < key.oldestVersion()) {
      throw new UnsupportedVersionException(
          "%s version %d is too old, as for Kafka 4: upgrade the client, or let it use version %d or later"
              .formatted(key.name, version, key.oldestVersion()));
    }
    if (APIS.stream()
        .noneMatch(api -> api.key() == key && version >= api.oldest() && version <= api.newest())) {
      if (key != ApiKeys.API_VERSIONS) {
        throw new UnsupportedVersionException(
            "Keel does not serve " + key.name + " version " + version);
      }
      ApiMessage versions = apiVersions().setErrorCode(Errors.UNSUPPORTED_VERSION.code());
      return CompletableFuture.completedFuture(
          Optional.of(serialize(key, (short) 0, correlationId, versions)));
    }
    AbstractRequest request = reader.parse(key, version);
    if (!exchange.reserve(REQUEST_OVERHEAD_BYTES + frame.capacity() + reader.heapBytes())) {
      throw MemoryBudget.EXHAUSTED.toException();
    }
    boolean silent = request instanceof ProduceRequest produce && produce.acks() == 0;
    return answer(request, String.valueOf(header.clientId()), exchange)
        .thenApply(
            response ->
                silent
                    ? Optional.empty()
                    : Optional.of(serialize(key, version, correlationId, response)));
  }

  private CompletableFuture<? extends ApiMessage> answer(
      AbstractRequest request, String clientId, KafkaExchange exchange) {
    return switch (request) {
      case ProduceRequest produce -> {
        hasProduced = true;
        producesWithoutAcks = produce.acks() == 0;
        yield produces.produce(
            produce.data(), produce.version(), new Caller(sasl.caller(), clientId), exchange);
      }
      case MetadataRequest topics ->
          metadata
              .describe(topics, new Caller(sasl.caller(), clientId), hasProduced, exchange)
              .thenApply(response -> logFailedTopics(response, clientId));
      case DescribeClusterRequest unused ->
          CompletableFuture.completedFuture(
              metadata.describeCluster(new Caller(sasl.caller(), clientId)));
      case SaslHandshakeRequest handshake ->
          CompletableFuture.completedFuture(sasl.handshake(handshake, exchange));
      case SaslAuthenticateRequest credentials ->
          CompletableFuture.completedFuture(sasl.authenticate(credentials, exchange));
      case ApiVersionsRequest unused -> CompletableFuture.completedFuture(apiVersions());
      case InitProducerIdRequest init when init.data().transactionalId() == null ->
          CompletableFuture.completedFuture(
              new InitProducerIdResponseData().setProducerId(PRODUCER_IDS.nextLong() >>> 1));
      default -> CompletableFuture.completedFuture(KafkaRefusals.of(request, clientId, refusals));
    };
  }

  private MetadataResponseData logFailedTopics(MetadataResponseData response, String clientId) {
    for (var topic : response.topics()) {
      Errors error = Errors.forCode(topic.errorCode());
      if (error != Errors.NONE) {
        refusals.refused(
            "the look-up of topic '" + topic.name() + "'",
            clientId,
            error,
            error == Errors.UNKNOWN_TOPIC_OR_PARTITION
                ? KafkaRefusals.NO_AUTO_CREATION
                : error.message());
      }
    }
    return response;
  }

  private static ApiVersionsResponseData apiVersions() {
    ApiVersionsResponseData response = new ApiVersionsResponseData();
    for (Api api : APIS) {
      if (api.key() == ApiKeys.LIST_OFFSETS) {
        continue; // Java's consumer would retry its refusal. Some clients send it unlisted.
      }
      response
          .apiKeys()
          .add(
              new ApiVersion()
                  .setApiKey(api.key().id)
                  .setMinVersion((short) api.oldest())
                  .setMaxVersion((short) api.newest()));
    }
    return response;
  }

  private static ByteBuffer serialize(
      ApiKeys key, short version, int correlationId, ApiMessage response) {
    return RequestUtils.serialize(
        new ResponseHeaderData().setCorrelationId(correlationId),
        key.responseHeaderVersion(version),
        response,
        version);
  }
}

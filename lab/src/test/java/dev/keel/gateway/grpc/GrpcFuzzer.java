package dev.keel.gateway.grpc;

import dev.keel.common.KeelException;
import dev.keel.lab.fuzz.FuzzInput;
import dev.keel.lab.fuzz.Fuzzer;
import keel.v1.CommitRequest;
import keel.v1.ConsumeRequest;
import keel.v1.JoinRequest;
import keel.v1.ReadRequest;

/** The parsing of gRPC's requests. */
public final class GrpcFuzzer implements Fuzzer {
  @Override
  public void run(FuzzInput input) {
    try {
      var unused =
          switch (input.below(5)) {
            case 0 -> RecordMessages.recordsOf(RequestParser.parseProduce(input.rest()));
            case 1 -> RequestParser.parse(input.rest(), ReadRequest.parser());
            case 2 -> RequestParser.parse(input.rest(), JoinRequest.parser());
            case 3 -> RequestParser.parse(input.rest(), ConsumeRequest.parser());
            default -> RequestParser.parse(input.rest(), CommitRequest.parser());
          };
    } catch (KeelException refused) {
      // The only way in which these may fail.
    }
  }
}

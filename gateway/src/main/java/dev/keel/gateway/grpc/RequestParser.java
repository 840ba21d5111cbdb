package dev.keel.gateway.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import keel.v1.ProduceRequest;

/** Parses requests in bounded memory. A parsed message can be fifty times the size of its bytes. */
final class RequestParser {
  /** Hands a request over unparsed, so that a malformed one gets Keel's refusal. */
  static final MethodDescriptor.Marshaller<byte[]> UNPARSED =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] message) {
          return new ByteArrayInputStream(message);
        }

        @Override
        public byte[] parse(InputStream message) {
          try {
            return message.readAllBytes();
          } catch (IOException e) {
            throw Status.INVALID_ARGUMENT.withCause(e).asRuntimeException();
          }
        }
      };

  private static final int MAX_OTHER_REQUEST_BYTES = 1 << 20;
  private static final int MAX_RECORDS_AND_HEADERS = 100_000;

  private RequestParser() {}

  static <Q extends Message> Q parse(byte[] bytes, Parser<Q> parser) {
    if (bytes.length > MAX_OTHER_REQUEST_BYTES) {
      throw KeelException.refused(ErrorCode.TOO_LARGE, "This request may hold at most 1 MiB.");
    }
    try {
      return DiscardUnknownFieldsParser.wrap(parser).parseFrom(bytes);
    } catch (IOException e) {
      throw malformed();
    }
  }

  static ProduceRequest parseProduce(byte[] bytes) {
    try {
      if (countRecordsAndHeaders(CodedInputStream.newInstance(bytes)) > MAX_RECORDS_AND_HEADERS) {
        throw KeelException.refused(
            ErrorCode.TOO_LARGE,
            "A request may hold at most 100,000 records and headers: send fewer at a time.");
      }
      return DiscardUnknownFieldsParser.wrap(ProduceRequest.parser()).parseFrom(bytes);
    } catch (IOException e) {
      throw malformed();
    }
  }

  private static int countRecordsAndHeaders(CodedInputStream in) throws IOException {
    int count = 0;
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      if (!isMessage(tag, ProduceRequest.RECORDS_FIELD_NUMBER)) {
        in.skipField(tag);
        continue;
      }
      count++;
      int outer = in.pushLimit(in.readRawVarint32());
      for (int field = in.readTag(); field != 0; field = in.readTag()) {
        if (isMessage(field, keel.v1.NewRecord.HEADERS_FIELD_NUMBER)
            || isMessage(field, keel.v1.NewRecord.HEADER_LIST_FIELD_NUMBER)) {
          count++;
        }
        in.skipField(field);
      }
      in.popLimit(outer);
    }
    return count;
  }

  private static boolean isMessage(int tag, int field) {
    return WireFormat.getTagFieldNumber(tag) == field
        && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
  }

  private static KeelException malformed() {
    return GrpcErrors.badRequest("The request is not the message that keel.proto describes.");
  }
}

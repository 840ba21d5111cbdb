package dev.keel.gateway.api;

import dev.keel.client.ReadRecord;
import dev.keel.common.Header;
import dev.keel.runtime.access.ByteQuota;
import java.util.List;

/** Applies an access token's quota to HTTP requests, which are refused rather than delayed. */
final class HttpQuotas {
  private HttpQuotas() {}

  static void requireWithin(ByteQuota quota) {
    if (quota.delayNanos(System.nanoTime()) > 0) {
      throw ByteQuota.EXCEEDED.toException();
    }
  }

  static void charge(ByteQuota quota, List<ReadRecord> records) {
    long bytes = 0;
    for (ReadRecord record : records) {
      bytes += record.key().length() + record.value().length();
      for (Header header : record.headerList()) {
        bytes += header.length();
      }
    }
    quota.charge(bytes, System.nanoTime());
  }
}

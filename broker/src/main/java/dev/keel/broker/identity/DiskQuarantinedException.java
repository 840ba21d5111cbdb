package dev.keel.broker.identity;

import dev.keel.storage.format.DamageException;

/**
 * The start has found the disk damaged. The next start, in a new process or host, quarantines its
 * files.
 */
public final class DiskQuarantinedException extends RuntimeException {
  public DiskQuarantinedException(DamageException cause) {
    super(cause.getMessage(), cause);
  }
}

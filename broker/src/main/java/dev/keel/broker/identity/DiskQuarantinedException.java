package dev.keel.broker.identity;

import dev.keel.storage.format.DamageException;

/** The start has found its disk unsound. The next one, in a new process or host, sets it aside. */
public final class DiskQuarantinedException extends RuntimeException {
  public DiskQuarantinedException(DamageException cause) {
    super(cause.getMessage(), cause);
  }
}

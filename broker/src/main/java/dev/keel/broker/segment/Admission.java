package dev.keel.broker.segment;

import java.util.function.BooleanSupplier;

/**
 * Shares the room in an overloaded store between this broker's producers and its copies of others'
 * segments. Peers ask again much sooner than clients do, and would take all of it as it came free.
 * So when a copy gets in ahead of a producer that was refused, the next batch gets in regardless.
 */
final class Admission {
  private enum Producers {
    SERVED,
    REFUSED,
    PASSED_OVER
  }

  private final BooleanSupplier overloaded;
  private Producers producers = Producers.SERVED;

  Admission(BooleanSupplier overloaded) {
    this.overloaded = overloaded;
  }

  boolean admitProduce() {
    boolean admitted = producers == Producers.PASSED_OVER || !overloaded.getAsBoolean();
    producers = admitted ? Producers.SERVED : Producers.REFUSED;
    return admitted;
  }

  boolean admitCopy() {
    boolean admitted = !overloaded.getAsBoolean();
    if (admitted && producers == Producers.REFUSED) {
      producers = Producers.PASSED_OVER;
    }
    return admitted;
  }
}

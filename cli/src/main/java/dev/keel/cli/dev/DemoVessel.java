package dev.keel.cli.dev;

import dev.keel.common.Bytes;
import dev.keel.protocol.keys.KeyRange;
import java.util.List;
import java.util.random.RandomGenerator;

/** An invented vessel on a straight course, and the records that it reports. */
record DemoVessel(String mmsi, double latitude, double longitude, int heading, double knots) {
  private static final List<String> PORTS =
      List.of("NLRTM", "BEANR", "DEHAM", "GBFXT", "FRLEH", "NOOSL");
  private static final double MILLIS_PER_HOUR = 3_600_000;
  private static final double MILES_PER_DEGREE = 60;

  /** Somewhere in the North Sea. Its key is a nine-digit ship's identity, an MMSI. */
  static DemoVessel random(RandomGenerator random) {
    return new DemoVessel(
        Integer.toString(random.nextInt(205_000_000, 280_000_000)),
        random.nextDouble(53, 58),
        random.nextDouble(1, 7),
        random.nextInt(360),
        random.nextInt(60, 220) / 10.0);
  }

  /** Where its key lies in a topic's key space, from 0 to 1. */
  double placeInKeySpace() {
    return (double) KeyRange.hash(Bytes.utf8(mmsi)) / KeyRange.SPACE;
  }

  /** It starts its course again each hour. */
  String position(long elapsedMillis) {
    double degrees = knots * (elapsedMillis % MILLIS_PER_HOUR) / MILLIS_PER_HOUR / MILES_PER_DEGREE;
    return "{\"lat\":"
        + rounded(latitude + degrees * Math.cos(Math.toRadians(heading)))
        + ",\"lon\":"
        + rounded(longitude + degrees * Math.sin(Math.toRadians(heading)))
        + ",\"knots\":"
        + knots
        + ",\"heading\":"
        + heading
        + "}";
  }

  String engineReading(RandomGenerator random) {
    return "{\"rpm\":"
        + (int) (knots * 5 + random.nextInt(8))
        + ",\"exhaustCelsius\":"
        + random.nextInt(330, 390)
        + "}";
  }

  static String portCall(RandomGenerator random) {
    return "{\"port\":\""
        + PORTS.get(random.nextInt(PORTS.size()))
        + "\",\"feeCents\":"
        + random.nextInt(50_000, 900_000)
        + "}";
  }

  private static double rounded(double degrees) {
    return Math.round(degrees * 1e5) / 1e5;
  }
}

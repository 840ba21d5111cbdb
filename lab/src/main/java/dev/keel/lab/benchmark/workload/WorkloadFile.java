package dev.keel.lab.benchmark.workload;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.keel.lab.fault.FaultKind;
import java.util.Comparator;
import java.util.List;

/** Reads workload files. */
public final class WorkloadFile {
  private static final int ANY = Integer.MAX_VALUE;

  private WorkloadFile() {}

  /**
   * Throws an {@link IllegalArgumentException} that names the field, if one is unknown or wrong.
   */
  public static Workload parse(String json) {
    try {
      JsonMapper mapper =
          JsonMapper.builder()
              .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
              .build();
      return new WorkloadFields(mapper.readTree(json), "").readAll(WorkloadFile::workload);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(
          "The workload is not valid JSON: " + e.getOriginalMessage(), e);
    }
  }

  private static Workload workload(WorkloadFields file) {
    int brokers = file.count("brokers", 3, 3, ANY);
    int topics = file.count("topics", 1, 1, ANY);
    List<Phase> phases = file.objects("phases", WorkloadFile::phase);
    List<ScheduledFault> faults = file.objects("faults", fields -> fault(fields, brokers));
    file.require(phases.size() >= 2, "phases", "a list of two or more");
    file.require(!phases.getFirst().cold(), "phases", "a list whose first is not cold");
    file.require(
        faults.equals(
            faults.stream().sorted(Comparator.comparingDouble(ScheduledFault::atS)).toList()),
        "faults",
        "in order of time");
    file.require(
        faults.isEmpty() || faults.getFirst().target() != ScheduledFault.Target.PREVIOUS,
        "faults",
        "a list whose first target is not 'previous'");
    Workload workload =
        new Workload(
            file.text("about", ""),
            file.seed("seed", 1),
            brokers,
            topics,
            file.count("feeds", 1, 1, ANY),
            file.count("groups", 1, 0, ANY),
            file.mix("members", 1, 1, ANY),
            file.mix("topics_per_group", 1, 1, topics),
            file.count("per_client", 1, 1, ANY),
            file.nonNegative("topic_skew"),
            file.nonNegative("fanout_skew"),
            file.count("keys_per_topic", 1000, 1, ANY),
            file.nonNegative("key_skew"),
            file.count("hot_topics", 1, 1, topics),
            file.nonNegative("hot_move_s"),
            file.mix("record_bytes", 256, 32, 524_288),
            file.mix("burst", 1, 1, ANY),
            file.count("commit_ms", 5000, 0, ANY),
            file.share("slow_share"),
            file.share("late_share"),
            file.nonNegative("churn_per_s"),
            phases,
            faults);
    file.require(
        workload.slowShare() + workload.lateShare() <= 1,
        "late_share",
        "at most 1 together with 'slow_share'");
    return workload;
  }

  private static Phase phase(WorkloadFields phase) {
    return new Phase(
        phase.number("seconds", null, 0.001, Double.MAX_VALUE),
        phase.number("rate", null, 0, Double.MAX_VALUE),
        phase.share("hot_share"),
        phase.nonNegative("splits_per_hour"),
        phase.flag("cold"));
  }

  private static ScheduledFault fault(WorkloadFields fault, int brokers) {
    return new ScheduledFault(
        fault.number("at_s", null, 0, Double.MAX_VALUE),
        fault.choice("kind", FaultKind.KILL, ScheduledFault.KINDS),
        fault.choice(
            "target", ScheduledFault.Target.RANDOM, List.of(ScheduledFault.Target.values())),
        fault.count("count", 1, 1, brokers),
        fault.nonNegative("for_s"));
  }
}

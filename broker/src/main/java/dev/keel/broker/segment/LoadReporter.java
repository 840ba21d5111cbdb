package dev.keel.broker.segment;

import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.topic.SegmentLoad;
import dev.keel.protocol.wire.VnodeRequest.ReportLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Periodically reports the load of the busy segments written here to their vnodes. */
final class LoadReporter {
  private final DataContext context;
  private final LoadShedder shedder;
  private final Set<MeteredSegment> used = new LinkedHashSet<>();
  private long lastReportNanos;

  LoadReporter(DataContext context, LoadShedder shedder) {
    this.shedder = shedder;
    this.context = context;
    this.lastReportNanos = context.loop().nanoTime();
    context.loop().every(SegmentLoad.REPORT_PERIOD, this::report);
  }

  void note(MeteredSegment writer) {
    used.add(writer);
  }

  private void report() {
    Duration period = Duration.ofNanos(context.loop().nanoTime() - lastReportNanos);
    lastReportNanos += period.toNanos();
    Map<VnodeId, List<SegmentLoad>> byVnode = new LinkedHashMap<>();
    for (MeteredSegment writer : used) {
      SegmentLoad load = writer.readMeter(period);
      shedder.note(load, period);
      if (!load.isQuiet()) {
        byVnode
            .computeIfAbsent(
                context.router().ring().ownerOf(load.topic().value()), unused -> new ArrayList<>())
            .add(load);
      }
    }
    used.clear();
    byVnode.forEach(
        (vnode, loads) ->
            context
                .router()
                .call(new ReportLoad(vnode, loads), SegmentLoad.REPORT_PERIOD, Callback.ignore()));
  }
}

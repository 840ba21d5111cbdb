package dev.keel.runtime.rpc;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.wire.Frame;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Timer;
import dev.keel.runtime.liveness.MtuProbe;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's connection to another broker, which goes through a third if the link between the two
 * is cut. The direct dial has a head start on the tunnel, and the first to be answered is kept.
 *
 * <p>A tunnel carries the frames unread, so their order, the caller's rights and the detection of
 * failures are those of any connection. It is closed once the direct link answers again.
 */
final class GatewayConnection implements Connection {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayConnection.class);
  private static final Duration HEAD_START = Duration.ofMillis(400);

  /** Leaving a tunnel fails the calls in flight, so a link that flaps does that only so often. */
  private static final Duration RECHECK_PERIOD = Duration.ofSeconds(10);

  private final Loop loop;
  private final Dialer dialer;
  private final HostBroker host;
  private final Address address;
  private final Frame.Hello hello;
  private final Handler handler;
  private final long dialledNanos;

  /** The direct dial: the first, or a later one that checks whether the link has healed. */
  private @Nullable Connection direct;

  private @Nullable Connection tunnel;
  private @Nullable Connection chosen;
  private boolean triedTunnel;
  private Timer timer;

  GatewayConnection(
      Loop loop,
      Dialer dialer,
      HostBroker host,
      Address address,
      Frame.Hello hello,
      Handler handler) {
    this.loop = loop;
    this.dialer = dialer;
    this.host = host;
    this.address = address;
    // Or a link that drops only full packets would always win.
    this.hello = hello.paddedWith(MtuProbe.PADDING);
    this.handler = handler;
    dialledNanos = loop.nanoTime();
    direct = dialer.open(address, this.hello, new Direct());
    timer = loop.schedule(HEAD_START.multipliedBy(1L << dialer.timeoutDoublings()), this::hedge);
  }

  @Override
  public void send(Bytes frame) {
    requireNonNull(chosen, "only the hello is sent before an answer").send(frame);
  }

  @Override
  public long backlogBytes() {
    return chosen == null ? 0 : chosen.backlogBytes();
  }

  @Override
  public void close() {
    timer.cancel();
    closeDirect();
    closeTunnel();
  }

  private void hedge() {
    if (!triedTunnel) {
      triedTunnel = true;
      host.relayTo(requireNonNull(hello.to()), loop.random())
          .ifPresent(relay -> tunnel = dialer.open(relay, new Frame.Tunnel(hello), new Tunnel()));
    }
  }

  /** The link must answer sooner than the tunnel did, or the next dial would tunnel again. */
  private void recheckLater(Duration patience) {
    closeDirect();
    timer =
        loop.schedule(
            RECHECK_PERIOD,
            () -> {
              direct = dialer.open(address, hello, new Recheck());
              timer = loop.schedule(patience, () -> recheckLater(patience));
            });
  }

  private void closeDirect() {
    if (direct != null) {
      direct.close();
      direct = null;
    }
  }

  private void closeTunnel() {
    if (tunnel != null) {
      tunnel.close();
      tunnel = null;
    }
  }

  private void end() {
    close();
    handler.onClosed();
  }

  private final class Direct implements Handler {
    @Override
    public void onFrame(Bytes frame) {
      if (chosen == null) {
        chosen = direct;
        timer.cancel();
        closeTunnel();
      }
      handler.onFrame(frame);
    }

    @Override
    public void onPartOfFrame(int soFarBytes) {
      handler.onPartOfFrame(soFarBytes);
    }

    @Override
    public void onClosed() {
      closeDirect();
      if (chosen == null) {
        // A firewall or a missing route refuses a dial, just as a dead broker's machine does.
        hedge();
      }
      if (tunnel == null) {
        end();
      }
    }
  }

  private final class Tunnel implements Handler {
    @Override
    public void onFrame(Bytes frame) {
      if (chosen == null) {
        LOG.warn(
            "The gateways reach the broker at {} only through another: check the link to it.",
            address);
        chosen = tunnel;
        timer.cancel();
        recheckLater(
            Duration.ofNanos(Math.max(HEAD_START.toNanos(), loop.nanoTime() - dialledNanos)));
      }
      handler.onFrame(frame);
    }

    @Override
    public void onPartOfFrame(int soFarBytes) {
      handler.onPartOfFrame(soFarBytes);
    }

    @Override
    public void onClosed() {
      closeTunnel();
      if (chosen != null || direct == null) {
        end();
      }
    }
  }

  private final class Recheck implements Handler {
    @Override
    public void onFrame(Bytes frame) {
      LOG.info("The gateways reach the broker at {} directly again.", address);
      end();
    }

    @Override
    public void onClosed() {
      closeDirect();
    }
  }
}

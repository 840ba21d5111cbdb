package dev.keel.lab.cluster.process.tls;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.cli.certs.CertificateDirectory;
import dev.keel.common.Bytes;
import dev.keel.lab.benchmark.fleet.PortBlock;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network.Acceptor;
import dev.keel.runtime.Plane;
import dev.keel.runtime.real.HostObserver;
import dev.keel.runtime.real.RealHost;
import dev.keel.runtime.real.tls.BrokerTls;
import dev.keel.runtime.real.tls.TlsContext;
import dev.keel.runtime.real.tls.TlsFiles;
import dev.keel.runtime.rpc.RpcHandler;
import dev.keel.runtime.rpc.RpcServer;
import dev.keel.runtime.rpc.ServerConnection;
import dev.keel.runtime.rpc.WatermarkExchange;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLSocket;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who may speak to a real listener under TLS, and as what. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TlsListenerTest {
  private static final String HOST = "127.0.0.1";
  private static final Duration DAY = Duration.ofDays(1);
  private static final DiskId SELF = new DiskId(1);
  private static final Frame.Hello AS_BROKER = new Frame.Hello(new DiskId(2), SELF);
  private static final Frame.Hello AS_CLIENT = new Frame.Hello(null, SELF);

  @AutoClose private final PortBlock ports = PortBlock.claim();
  private final Address address = new Address(HOST, ports.port(0));
  private final CompletableFuture<Throwable> fatal = new CompletableFuture<>();

  private CertificateDirectory ours;
  private CertificateDirectory theirs;
  private TlsFiles files;
  private BrokerTls tls;
  private RealHost broker;

  @BeforeEach
  void listen(@TempDir Path directory) {
    ours = new CertificateDirectory(directory.resolve("ours"));
    theirs = new CertificateDirectory(directory.resolve("theirs"));
    files = ours.issue(List.of(HOST), DAY);
    tls = new BrokerTls(files, HOST);
    broker = new RealHost("broker", fatal::complete, HostObserver.NONE, tls);
    Loop loop = broker.newLoop("loop");
    RpcServer server = CompletableFuture.supplyAsync(() -> serverOn(loop), loop::execute).join();
    var acceptor = new Acceptor(loop, server::accept);
    broker
        .network()
        .listen(
            address,
            Map.of(Plane.CONTROL, acceptor, Plane.DATA, acceptor, Plane.CLIENTS, acceptor));
  }

  @AfterEach
  void noPeerStoppedTheBroker() {
    broker.close();
    assertThat(fatal).isNotDone();
  }

  @ParameterizedTest
  @EnumSource(Plane.class)
  void onlyABrokersCertificateLetsAPeerSpeakAsABroker(Plane plane) throws Exception {
    TlsFiles ofBroker = ours.issue(List.of("beta"), DAY);
    TlsFiles ofAnotherCa = theirs.issue(List.of(HOST), DAY);
    TlsFiles expired = ours.issue(List.of("gamma"), Duration.ofMinutes(-1));
    TlsFiles withoutItsKey = new TlsFiles(ours.ca(), ofBroker.certificate(), ofAnotherCa.key());

    assertThat(new TlsPeer(ours.ca(), ofBroker).greet(address, plane, AS_BROKER)).isPresent();
    assertThat(new TlsPeer(ours.ca(), null).greet(address, plane, AS_BROKER)).isEmpty();
    for (TlsFiles other : List.of(ofAnotherCa, expired, withoutItsKey, ofAnotherService())) {
      assertThat(new TlsPeer(ours.ca(), other).greet(address, plane, AS_BROKER))
          .as("%s", other)
          .isEmpty();
    }
    try (var plaintext = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
      assertThat(TlsPeer.greet(plaintext, plane, AS_BROKER)).isEmpty();
    }
  }

  @Test
  void aClientIsServedOnlyOnTheClientsPlane() throws IOException {
    var client = new TlsPeer(ours.ca(), null);

    assertThat(client.greet(address, Plane.CLIENTS, AS_CLIENT)).isPresent();
    assertThat(client.greet(address, Plane.CONTROL, AS_CLIENT)).isEmpty();
    assertThat(client.greet(address, Plane.DATA, AS_CLIENT)).isEmpty();
  }

  @Test
  void aResumedSessionHasTheRightsOfTheFirst() throws IOException {
    var client = new TlsPeer(ours.ca(), null);
    var peer = new TlsPeer(ours.ca(), files);
    long began = sessionStart(peer, AS_BROKER);
    sessionStart(client, AS_CLIENT);

    assertThat(sessionStart(peer, AS_BROKER)).as("the session was resumed").isEqualTo(began);
    assertThat(client.greet(address, Plane.CLIENTS, AS_BROKER)).isEmpty();
  }

  /** The first byte says that it is a record of data, or that it is no TLS record at all. */
  @ParameterizedTest
  @ValueSource(bytes = {23, 0})
  void aForgedRecordClosesOnlyItsConnection(byte type) throws IOException {
    var client = new TlsPeer(ours.ca(), null);
    try (var plain = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
      SSLSocket secured = client.over(plain, address);
      assertThat(TlsPeer.greet(secured, Plane.CLIENTS, AS_CLIENT)).isPresent();

      plain.getOutputStream().write(new byte[] {type, 3, 3, 0, 32});
      plain.getOutputStream().write(new byte[32]);

      assertThat(endsWithoutMoreData(secured)).isTrue();
    }
    assertThat(client.greet(address, Plane.CLIENTS, AS_CLIENT)).isPresent();
  }

  @Test
  void aClientVerifiesTheBrokersCaAndName() throws IOException {
    theirs.issue(List.of(HOST), DAY);

    assertThat(isWelcomed(ours, HOST)).isTrue();
    assertThat(isWelcomed(theirs, HOST)).isFalse();
    assertThat(isWelcomed(ours, "localhost")).isFalse();

    ours.issue(List.of(HOST, "localhost"), DAY);
    tls.reloadIfChanged();
    assertThat(isWelcomed(ours, "localhost")).isTrue();
  }

  @Test
  void aBrokerSendsNothingToAnotherServiceOfItsCa() throws Exception {
    assertThat(firstByteDialledTo(files)).isEqualTo('K');
    assertThat(firstByteDialledTo(ofAnotherService())).isEqualTo(-1);
  }

  @Test
  void aBrokerKnowsAnotherAgainInAResumedSession() {
    for (int i = 0; i < 3; i++) {
      assertThat(isWelcomed(tls, HOST)).isTrue();
    }
  }

  @Test
  void aKeyThatDoesNotFitItsCertificateLeavesTheLastGoodPairInUse() throws IOException {
    Certificate first = presented();
    TlsFiles next = ours.issue(List.of("next", HOST), DAY);

    Files.copy(next.key(), files.key(), REPLACE_EXISTING);
    tls.reloadIfChanged();
    assertThat(presented()).isEqualTo(first);

    Files.copy(next.certificate(), files.certificate(), REPLACE_EXISTING);
    tls.reloadIfChanged();
    assertThat(presented()).isEqualTo(FixedClientCertificate.certificateIn(next.certificate()));
  }

  @Test
  void aCaThatIsNoLongerTrustedResumesNoSession() throws IOException {
    TlsFiles next = theirs.issue(List.of(HOST), DAY);
    Path both = ours.path().resolve("both.pem");
    Files.writeString(both, Files.readString(ours.ca()) + Files.readString(theirs.ca()));
    var oldBroker = new TlsPeer(both, files);
    Files.copy(both, files.ca(), REPLACE_EXISTING);
    Files.copy(next.key(), files.key(), REPLACE_EXISTING);
    Files.copy(next.certificate(), files.certificate(), REPLACE_EXISTING);
    tls.reloadIfChanged();
    assertThat(oldBroker.greet(address, Plane.CONTROL, AS_BROKER)).isPresent();

    Files.copy(theirs.ca(), files.ca(), REPLACE_EXISTING);
    tls.reloadIfChanged();

    assertThat(oldBroker.greet(address, Plane.CONTROL, AS_BROKER)).isEmpty();
    assertThat(new TlsPeer(both, next).greet(address, Plane.CONTROL, AS_BROKER)).isPresent();
  }

  @Test
  void aBrokerDoesNotStartWithFilesThatItsPeersWouldRefuse() throws Exception {
    TlsFiles foreign = theirs.issue(List.of(HOST), DAY);
    TlsFiles ofAnotherService = ofAnotherService();

    assertThatThrownBy(() -> new BrokerTls(files, "beta")).hasMessageContaining("a broker at beta");
    assertThatThrownBy(
            () ->
                new BrokerTls(new TlsFiles(ours.ca(), foreign.certificate(), foreign.key()), HOST))
        .hasMessageContaining("under the CA in " + ours.ca());
    assertThatThrownBy(() -> new BrokerTls(ofAnotherService, HOST))
        .hasMessageContaining("keel://broker");
    assertThatThrownBy(
            () -> new BrokerTls(new TlsFiles(ours.ca(), files.certificate(), ours.ca()), HOST))
        .hasMessageContaining("does not hold a private key");
  }

  @Test
  void onlyTheirOwnerMayReadKeys() throws IOException {
    for (Path key : List.of(ours.caKey(), files.key())) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(key)))
          .isEqualTo("rw-------");
    }
  }

  /** Signed by the cluster's CA for the broker's own host, but not marked as a broker's. */
  private TlsFiles ofAnotherService() throws Exception {
    X509Certificate model = FixedClientCertificate.certificateIn(files.certificate());
    var builder =
        new JcaX509v3CertificateBuilder(
                model.getIssuerX500Principal(),
                BigInteger.ONE,
                model.getNotBefore(),
                model.getNotAfter(),
                new X500Principal("CN=Keel broker"),
                model.getPublicKey())
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(new GeneralName(GeneralName.iPAddress, HOST)));
    Path file = ours.path().resolve("service.pem");
    try (var writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      writer.writeObject(
          builder.build(
              new JcaContentSignerBuilder("SHA256withECDSA")
                  .build(FixedClientCertificate.keyIn(ours.caKey()))));
    }
    return new TlsFiles(ours.ca(), file, files.key());
  }

  private static boolean endsWithoutMoreData(SSLSocket socket) {
    try {
      return socket.getInputStream().read() == -1;
    } catch (IOException alertOrReset) {
      return true;
    }
  }

  private long sessionStart(TlsPeer peer, Frame.Hello hello) throws IOException {
    try (SSLSocket socket = peer.connect(address)) {
      assertThat(TlsPeer.greet(socket, Plane.CLIENTS, hello)).isPresent();
      return socket.getSession().getCreationTime();
    }
  }

  private Certificate presented() throws IOException {
    try (SSLSocket socket = new TlsPeer(ours.ca(), null).connect(address)) {
      return socket.getSession().getPeerCertificates()[0];
    }
  }

  /** Dials as the Java client does. */
  private boolean isWelcomed(CertificateDirectory trusted, String host) throws IOException {
    return isWelcomed(TlsContext.trusting(Files.readString(trusted.ca())), host);
  }

  /** What a server with this certificate reads when the broker dials it. */
  private int firstByteDialledTo(TlsFiles identity) throws IOException {
    var context =
        (JdkSslContext)
            SslContextBuilder.forServer(identity.certificate().toFile(), identity.key().toFile())
                .sslProvider(SslProvider.JDK)
                .build();
    try (ServerSocket server = context.context().getServerSocketFactory().createServerSocket(0)) {
      Loop loop = broker.newLoop("dialling");
      var ignoring =
          new Connection.Handler() {
            @Override
            public void onFrame(Bytes frame) {}

            @Override
            public void onClosed() {}
          };
      loop.execute(
          () ->
              broker
                  .network()
                  .connect(loop, new Address(HOST, server.getLocalPort()), Plane.DATA, ignoring));
      try (Socket dialled = server.accept()) {
        return dialled.getInputStream().read();
      } catch (IOException reset) {
        return -1;
      }
    }
  }

  private boolean isWelcomed(TlsContext trust, String host) {
    var welcomed = new CompletableFuture<Boolean>();
    var handler =
        new Connection.Handler() {
          @Override
          public void onFrame(Bytes frame) {
            welcomed.complete(true);
          }

          @Override
          public void onClosed() {
            welcomed.complete(false);
          }
        };
    try (var client = new RealHost("client", fatal::complete, HostObserver.NONE, trust)) {
      Loop loop = client.newLoop("loop");
      loop.execute(
          () ->
              client
                  .network()
                  .connect(loop, new Address(host, address.port()), Plane.CLIENTS, handler)
                  .send(Frame.CODEC.encode(AS_CLIENT)));
      return welcomed.join();
    }
  }

  private static RpcServer serverOn(Loop loop) {
    return new RpcServer(
        loop,
        SELF,
        WatermarkExchange.NONE,
        new RpcHandler() {
          @Override
          public <R> void handle(ServerConnection from, Request<R> request, Callback<R> done) {
            throw new AssertionError("These peers only greet.");
          }
        });
  }
}

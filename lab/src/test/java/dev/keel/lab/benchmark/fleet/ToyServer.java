package dev.keel.lab.benchmark.fleet;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A server process that answers one line on each connection, and notes the datagrams it hears. */
public final class ToyServer {
  static final int BYTES_WRITTEN = 1 << 20;

  private final Path directory;
  private final DatagramSocket datagrams;
  private final List<String> heard = new CopyOnWriteArrayList<>();

  private ToyServer(Path directory, DatagramSocket datagrams) {
    this.directory = directory;
    this.datagrams = datagrams;
  }

  public static void main(String[] arguments) throws IOException {
    InetAddress host = InetAddress.getByName(arguments[0]);
    int port = Integer.parseInt(arguments[1]);
    ToyServer server = new ToyServer(Path.of(arguments[2]), new DatagramSocket(port, host));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> System.out.println("Asked to stop.")));
    new Thread(server::hear).start();
    try (ServerSocket listener = new ServerSocket(port, 50, host)) {
      while (true) {
        Socket socket = listener.accept();
        new Thread(() -> server.serve(socket)).start();
      }
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      String line =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8))
              .readLine();
      socket.getOutputStream().write(answer(line.split(" ", -1)).getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String answer(String[] words) throws IOException {
    switch (words[0]) {
      case "write" ->
          Files.write(
              directory.resolve("data"),
              new byte[BYTES_WRITTEN],
              StandardOpenOption.CREATE,
              StandardOpenOption.SYNC);
      case "crash" -> {
        System.out.println("Famous last words.");
        Runtime.getRuntime().halt(7);
      }
      case "shout" -> {
        byte[] word = words[1].getBytes(StandardCharsets.UTF_8);
        var to = new InetSocketAddress(InetAddress.getByName(words[2]), Integer.parseInt(words[3]));
        datagrams.send(new DatagramPacket(word, word.length, to));
      }
      case "heard" -> {
        return String.join(" ", heard);
      }
      default -> {}
    }
    return Long.toString(ProcessHandle.current().pid());
  }

  private void hear() {
    try {
      while (true) {
        DatagramPacket packet = new DatagramPacket(new byte[64], 64);
        datagrams.receive(packet);
        heard.add(new String(packet.getData(), 0, packet.getLength(), StandardCharsets.UTF_8));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

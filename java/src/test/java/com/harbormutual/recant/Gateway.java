package com.harbormutual.recant;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A proxy under the path /recant, which spoils the next requests as it is told. */
final class Gateway implements AutoCloseable {
  /** Takes a request, which it may pass on. */
  interface Fault {
    void serve(HttpExchange exchange) throws IOException, InterruptedException;
  }

  static final String NODE = System.getenv("RECANT_ADDR").split(",")[0];
  private static final HttpClient HTTP = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  final Queue<Fault> faults = new ConcurrentLinkedQueue<>();
  /** The bodies that it has passed on. */
  final List<JsonNode> bodies = new CopyOnWriteArrayList<>();
  private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final ExecutorService threads = Executors.newCachedThreadPool();

  Gateway() throws IOException {
    server.createContext("/recant", exchange -> {
      try (exchange) {
        exchange.setStreams(new ByteArrayInputStream(exchange.getRequestBody().readAllBytes()), null); // half a request meets no fault
        Objects.requireNonNullElse(faults.poll(), (Fault) this::pass).serve(exchange);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    });
    server.setExecutor(threads);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/recant/";
  }

  HttpResponse<String> forward(HttpExchange exchange) throws IOException, InterruptedException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    bodies.add(Json.parse(body));
    var request = HttpRequest.newBuilder(URI.create(NODE + exchange.getRequestURI().toString().substring("/recant".length())))
        .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body));
    for (String name : List.of("Authorization", "Recant-After", "Idempotency-Key")) {
      exchange.getRequestHeaders().getOrDefault(name, List.of()).forEach(value -> request.header(name, value));
    }
    return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  void pass(HttpExchange exchange) throws IOException, InterruptedException {
    HttpResponse<String> reply = forward(exchange);
    reply(exchange, reply.statusCode(), reply.headers().firstValue("Recant-After").orElseThrow(), reply.body());
  }

  /** Answers as a node would. */
  static Fault answer(int status, String body) {
    return exchange -> reply(exchange, status, "000000000000000a", body);
  }

  static Fault refuse(Code code) {
    return answer(400, "{\"error\":{\"code\":\"" + code + "\",\"message\":\"no\"}}");
  }

  static void reply(HttpExchange exchange, int status, String after, String body) throws IOException {
    byte[] data = body.getBytes(StandardCharsets.UTF_8);
    exchange.getResponseHeaders().putAll(after == null ? Map.of() : Map.of("Recant-After", List.of(after), "X-Request-Id", List.of("id-7")));
    exchange.sendResponseHeaders(status, data.length);
    exchange.getResponseBody().write(data);
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}

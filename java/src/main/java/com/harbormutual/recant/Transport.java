package com.harbormutual.recant;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Sends requests to one URL after another, with the causal token, until a node has answered. */
final class Transport {
  // A node refuses a larger request without reading it, and the broken connection would leave the outcome in doubt.
  private static final int MOST_PATH_BYTES = 32 << 10;
  private static final int MOST_BODY_BYTES = 16 << 20;
  private static final int MOST_BATCH_BYTES = 64 << 20;
  private static final Set<Integer> REFUSED_FOR_SIZE = Set.of(413, 414, 431);
  private static final String AFTER = "Recant-After";

  private record Reply(JsonNode body, String requestId, int node) {
    JsonNode orThrow() {
      if (body.has("error")) {
        throw RecantException.of(body.get("error"), requestId);
      }
      return body;
    }
  }

  final CausalToken after = new CausalToken();
  private final List<String> urls;
  private final Supplier<String> token;
  private final HttpClient http;
  private final Duration retryFor;
  private final Duration timeout;
  private final Consumer<JsonNode> onGap;
  private final AtomicInteger current;

  Transport(List<String> urls, Supplier<String> token, HttpClient http, Duration retryFor, Duration timeout, Consumer<JsonNode> onGap) {
    this.urls = urls;
    this.token = token;
    this.http = http;
    this.retryFor = retryFor;
    this.timeout = timeout;
    this.onGap = onGap;
    current = new AtomicInteger(ThreadLocalRandom.current().nextInt(urls.size()));
  }

  /** Percent-encodes a part of a URL. */
  static String escape(String text) {
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) { // it would become a question mark, and so name something else
      throw new RecantException(Code.INVALID, "the text has half of a surrogate pair");
    }
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  Retry retry() {
    return new Retry(retryFor);
  }

  /** Makes a call that changes nothing: a GET if the body is null. */
  JsonNode read(String path, JsonNode body) {
    return ask(path, body).orThrow();
  }

  /** Gets a record. The reply may be the error that there is none, which has a read set. */
  JsonNode get(String path) {
    return ask(path, null).body();
  }

  private Reply ask(String path, JsonNode body) {
    try {
      return send(body == null ? "GET" : "POST", path, body, Map.of(), false);
    } catch (RecantException e) {
      throw e.ofRead();
    }
  }

  /** Makes a call that may change something. Its body or its headers must hold an idempotency key. */
  JsonNode change(String method, String path, JsonNode body, Map<String, String> headers) {
    return send(method, path, body, headers, true).orThrow();
  }

  private Reply send(String method, String path, JsonNode body, Map<String, String> headers, boolean changes) {
    boolean doubted = false;
    for (Retry retry = retry();;) {
      try {
        return attempt(method, path, body, headers);
      } catch (RecantException e) {
        doubted |= changes && e.code() == Code.OUTCOME_UNKNOWN;
        if (!e.code().passes() || !retry.await(e.retryAfterMillis())) {
          throw doubted ? e.afterDoubt() : e;
        }
      }
    }
  }

  /**
   * Sends a batch, and then again those of its items that may yet pass. Each has its own idempotency key. A proxy may repeat a
   * PUT, a DELETE or a request with that header, so nodes never say that one of those was not applied.
   */
  List<Result> write(List<ObjectNode> items) {
    Result[] results = new Result[items.size()];
    boolean[] doubted = new boolean[items.size()];
    List<Integer> pending = IntStream.range(0, items.size()).boxed().toList();
    for (Retry retry = retry(); !pending.isEmpty();) {
      Iterator<Result> answers = attemptBatch(pending.stream().map(items::get).toList()).iterator();
      List<Integer> again = new ArrayList<>();
      long pause = 0;
      for (int i : pending) {
        results[i] = answers.next();
        RecantException error = results[i].error();
        if (error == null) {
          continue;
        }
        doubted[i] |= error.code() == Code.OUTCOME_UNKNOWN;
        results[i] = doubted[i] ? new Result(null, error.afterDoubt()) : results[i];
        if (error.code().passes()) {
          again.add(i);
          pause = Math.max(pause, error.retryAfterMillis());
        }
      }
      pending = again.isEmpty() || retry.await(pause) ? again : List.of();
    }
    return List.of(results);
  }

  private List<Result> attemptBatch(List<ObjectNode> items) {
    ObjectNode body = Json.object();
    body.putArray("writes").addAll(items);
    try {
      Reply reply = attempt("POST", "/v1/write", body, Map.of());
      List<Result> results = Json.list(reply.body().path("results"), row -> row.has("error")
          ? new Result(null, RecantException.of(row.get("error"), reply.requestId()))
          : new Result(row.path("version").textValue(), null));
      if (results.size() != items.size()) {
        throw new RecantException(Code.OUTCOME_UNKNOWN, "the reply lacks a result for each write");
      }
      if (results.stream().anyMatch(result -> result.error() != null && result.error().code().unanswered())) {
        leave(reply.node());
      }
      return results;
    } catch (RecantException e) {
      return Collections.nCopies(items.size(), new Result(null, e));
    }
  }

  private void leave(int node) {
    current.compareAndSet(node, (node + 1) % urls.size());
  }

  private Reply attempt(String method, String path, JsonNode body, Map<String, String> headers) {
    int node = current.get();
    String sent = after.get();
    try {
      HttpResponse<byte[]> response = exchange(urls.get(node), method, path, body, headers, sent);
      var reply = new Reply(fromNode(response), response.headers().firstValue("X-Request-Id").orElse(null), node);
      after.note(sent, response.headers().firstValue(AFTER).orElseThrow(), reply.body().path("error"));
      if (!reply.body().has("read_set")) { // with that, an error is a get's answer that there is no record
        reply.orThrow();
      }
      reply.body().path("gaps").forEach(onGap);
      return reply;
    } catch (RecantException e) {
      if (e.code().unanswered()) {
        leave(node);
      }
      throw e;
    }
  }

  private HttpResponse<byte[]> exchange(String url, String method, String path, JsonNode body, Map<String, String> headers, String sent) {
    byte[] data = body == null ? new byte[0] : Json.bytes(body);
    int most = "/v1/write".equals(path) ? MOST_BATCH_BYTES : MOST_BODY_BYTES;
    if (path.length() > MOST_PATH_BYTES || data.length > most) {
      throw new RecantException(Code.TOO_LARGE, "this call's path is limited to " + MOST_PATH_BYTES + " bytes, and its body to " + most);
    }
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path))
        .timeout(timeout.plusMillis(body == null ? 0 : Math.max(0, body.path("wait_ms").asLong())))
        .header("Content-Type", "application/json");
    try {
      request.header("Authorization", "Bearer " + token.get().strip());
    } catch (RuntimeException e) { // It must not hide an earlier attempt's doubt. The message of a bad header would quote the token.
      throw new RecantException(Code.UNAUTHENTICATED, "there is no usable token", e instanceof IllegalArgumentException ? null : e);
    }
    headers.forEach(request::header);
    return new Sender(data).send(http, sent.isEmpty() ? request : request.header(AFTER, sent), method);
  }

  /** Returns the body of a node's reply. A proxy's own says nothing of what the node did. */
  private static JsonNode fromNode(HttpResponse<byte[]> response) {
    IOException unreadable = null;
    try {
      if (response.headers().firstValue(AFTER).filter(CausalToken.VERSION.asMatchPredicate()).isPresent()) {
        JsonNode body = Json.parse(response.body());
        if (body.has("error") ? Code.named(body.get("error").path("code").asText()) != null : body.isObject() && response.statusCode() == 200) {
          return body;
        }
      }
    } catch (IOException e) {
      unreadable = e;
    }
    String who = response.uri().getAuthority() + " gave the status " + response.statusCode();
    if (REFUSED_FOR_SIZE.contains(response.statusCode())) { // whoever says so has not taken the whole request
      throw new RecantException(Code.TOO_LARGE, who);
    }
    throw new RecantException(Code.OUTCOME_UNKNOWN, who + ", in a reply that is not a node's", unreadable);
  }
}

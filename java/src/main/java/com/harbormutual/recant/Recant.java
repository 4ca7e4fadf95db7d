package com.harbormutual.recant;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * A client for Recant's HTTP API. One serves a whole program, from any number of threads. It carries the causal token, retries with
 * idempotency keys and, inside {@link #edit}, {@link #transact} and {@link #editEach}, declares what was read on what is saved.
 * Every failure is a {@link RecantException}.
 */
public final class Recant {
  private static final int MOST_WRITES = 10_000;
  /** A proxy may tidy a path with other segments, such as "..", "" or "a;b", into another key's. */
  private static final Pattern PLAIN_SEGMENT = Pattern.compile("(?!\\.+$)[-\\w.@:{}\\P{ASCII}]+");

  final Transport transport;
  final Mapper mapper;
  /** What each write says of itself. */
  final ObjectNode labels;

  Recant(Transport transport, Mapper mapper, ObjectNode labels) {
    this.transport = transport;
    this.mapper = mapper;
    this.labels = labels;
  }

  /** Takes the URLs of nodes or proxies, with commas between them. */
  public static Builder builder(String urls, String token) {
    Objects.requireNonNull(token, "token");
    return new Builder(urls, () -> token);
  }

  /** Asks for the token at each attempt, so that it can be renewed. Its subject must stay the same, as idempotency keys go by that. */
  public static Builder builder(String urls, Supplier<String> token) {
    return new Builder(urls, token);
  }

  private Recant with(String label, Object value) {
    return new Recant(transport, mapper, Json.with(labels, label, value));
  }

  /** Returns a view of this client whose writes a delegate makes for someone. Views are cheap, and share connections and the causal token. */
  public Recant actingFor(String actor) {
    return with("actor", actor);
  }

  /** Returns a view whose writes name a run, by which a rollback can select them. */
  public Recant withRun(String run) {
    return with("run", run);
  }

  /** Returns a view whose writes give a reason. */
  public Recant withReason(String reason) {
    return with("reason", reason);
  }

  /** Returns a view whose writes and transactions record what they meant to do, so that a replay can do it again. */
  public Recant withIntent(String name, Object args) {
    return with("intent", Json.with(Json.object(), "name", name).set("args", mapper.tree(args)));
  }

  /** Returns a view whose writes fail as {@link Code#MARKED} if they would build on a record that a rollback has marked. */
  public Recant ifClean() {
    return with("if_clean", true);
  }

  /** Returns the causal token. Pass it to another process's {@link #observe}, to order that one's calls after this one's. */
  public String after() {
    return transport.after.get();
  }

  /** Orders every later call after a version or a causal token. One from the future fails the calls that carry it, and is then forgotten. */
  public void observe(String version) {
    transport.after.observe(version);
  }

  /** Reads a key, which may have no record. */
  public StoredRecord get(String key) {
    if (!Arrays.stream(key.split("/", -1)).allMatch(PLAIN_SEGMENT.asMatchPredicate())) {
      return only(Json.object(), key);
    }
    JsonNode reply = transport.get("/v1/records/" + Transport.escape(key).replace("%2F", "/")); // some proxies refuse an encoded slash
    return new StoredRecord(((ObjectNode) reply).put("key", key), mapper);
  }

  /** Reads a key at a version or an RFC 3339 time. */
  public StoredRecord get(String key, String asOf) {
    return only(Json.with(Json.object(), "as_of", asOf), key);
  }

  /** A snapshot takes longer than a GET, but has the key in its body. */
  private StoredRecord only(ObjectNode request, String key) {
    JsonNode reply = transport.read("/v1/read", request.set("keys", Json.texts(List.of(key))));
    return new StoredRecord(((ObjectNode) reply.get("records").get(0)).set("read_set", reply.get("read_set")), mapper);
  }

  /** Reads up to 10,000 keys from one snapshot, in order, absent ones included. */
  public Snapshot read(Collection<String> keys) {
    return Snapshot.of(transport.read("/v1/read", Json.object().set("keys", Json.texts(keys))), mapper);
  }

  public Snapshot read(Collection<String> keys, String asOf) {
    return Snapshot.of(transport.read("/v1/read", Json.with(Json.object(), "as_of", asOf).set("keys", Json.texts(keys))), mapper);
  }

  /** Reads keys as {@link Range#at} scans. */
  public Snapshot readAt(Collection<String> keys, Snapshot first) {
    return Snapshot.of(transport.read("/v1/read", first.pin(Json.object()).set("keys", Json.texts(keys))), mapper);
  }

  public Rows<StoredRecord> scan(String prefix) {
    return scan(Range.prefix(prefix));
  }

  /** Lists records in key order, from one snapshot. */
  public Rows<StoredRecord> scan(Range range) {
    return new Rows<>(() -> Rows.paged(cursor -> scanPage(range, cursor), Snapshot::records, Snapshot::cursor));
  }

  /** Returns a page of a scan: the first, for a null cursor. */
  public Snapshot scanPage(Range range, String cursor) {
    return Snapshot.of(transport.read(range.path(cursor), null), mapper);
  }

  /** Lists records by an indexed field and then by key, from one snapshot. */
  public Rows<StoredRecord> query(Lookup lookup) {
    return new Rows<>(() -> Rows.paged(cursor -> queryPage(lookup, cursor), Snapshot::records, Snapshot::cursor));
  }

  /** Returns a page of a lookup: the first, for a null cursor. */
  public Snapshot queryPage(Lookup lookup, String cursor) {
    return Snapshot.of(transport.read("/v1/query", lookup.spelled(mapper).fields.deepCopy().put("cursor", cursor)), mapper);
  }

  /** Lists changes, causes before effects. */
  public Rows<Change> audit(Filter filter) {
    return new Rows<>(() -> Rows.<JsonNode, Change>paged(
        cursor -> transport.read("/v1/audit", cursor == null ? filter.fields : Json.with(filter.fields, "cursor", cursor)),
        page -> Json.list(page.get("changes"), Change::new), page -> page.path("cursor").textValue()));
  }

  /** Follows changes from a saved cursor or, for null, from the filter's beginning. */
  public Feed feed(Filter filter, String cursor) {
    return new Feed(transport, cursor == null ? filter.fields : Json.with(filter.fields, "cursor", cursor));
  }

  /** Follows the changes that are made after this returns. */
  public Feed feedFromNow(Filter filter) {
    return new Feed(transport, Json.with(filter.fields, "from_now", true));
  }

  /** Applies one write, and returns its version. */
  public String write(Write write) {
    return write(List.of(write)).get(0).orThrow();
  }

  /** Applies up to 10,000 writes, each on its own, and returns a result for each. */
  public List<Result> write(List<Write> writes) {
    Handle.refuseInsideRun(transport);
    if (writes.size() > MOST_WRITES) {
      throw new RecantException(Code.TOO_LARGE, "a batch has at most " + MOST_WRITES + " writes");
    }
    refuseIntentOnSeveral(writes.size());
    return send(writes.stream().map(write -> write.item(mapper)).toList());
  }

  /** A replay would run the intent's whole function once for each save that has it. */
  void refuseIntentOnSeveral(int saves) {
    if (saves > 1 && labels.has("intent")) {
      throw new RecantException(Code.INVALID, "an intent stands for one save or one transaction; use a transaction, or give each save its own intent");
    }
  }

  List<Result> send(List<ObjectNode> items) {
    return transport.write(items.stream().map(item -> Json.object().put("idempotency_key", UUID.randomUUID().toString())
        .<ObjectNode>setAll(labels).<ObjectNode>setAll(item)).toList());
  }

  /** Applies writes together or not at all. */
  public Commit commit(List<Write> writes) {
    return commit(writes, UUID.randomUUID().toString());
  }

  /** Does the same, and is safe to repeat in a later call or another process, for ten minutes. */
  public Commit commit(List<Write> writes, String idempotencyKey) {
    Handle.refuseInsideRun(transport);
    return commit(Json.with(Json.object(), "idempotency_key", idempotencyKey), writes.stream().map(write -> write.item(mapper)).toList());
  }

  Commit commit(ObjectNode request, Collection<ObjectNode> writes) {
    ObjectNode body = Json.object().put("idempotency_key", UUID.randomUUID().toString()).<ObjectNode>setAll(labels).setAll(request);
    JsonNode actor = body.remove("actor"); // in a header, the JDK would turn a name that is not ASCII into question marks
    body.putArray("writes").addAll(writes);
    if (actor != null) {
      writes.forEach(write -> write.set("actor", actor));
    }
    return Commit.of(transport.change("POST", "/v1/transact", body, Map.of()));
  }

  /**
   * Runs a function that reads and saves. If a save finds that its record has changed, the function runs again, so it must have no
   * other effects. Saves are not atomic together: once one may have been applied, any failure is an {@link IncompleteException}.
   */
  public void edit(Consumer<Editor> function) {
    editAndGet(editor -> {
      function.accept(editor);
      return null;
    });
  }

  /** Does as {@link #edit} does, and returns the last run's result. */
  public <T> T editAndGet(Function<Editor, T> function) {
    return Editor.run(this, function);
  }

  /**
   * Runs a function, and applies all that it saved or nothing. If a record that it read has changed by then, the function runs
   * again, even if it threw, so it must have no other effects.
   */
  public Commit transact(Consumer<Transaction> function) {
    return Transaction.run(this, function);
  }

  /** Does as {@link #transact} does, and returns the last run's result. */
  public <T> T transactAndGet(Function<Transaction, T> function) {
    var result = new AtomicReference<T>();
    transact(transaction -> result.set(function.apply(transaction)));
    return result.get();
  }

  /**
   * Edits any number of keys in batches, each key once, and returns the version of each that was saved. The function runs again only
   * for a key that lost a race. If any key fails, the others go on, and it ends with an {@link IncompleteException}.
   */
  public Map<String, String> editEach(Collection<String> keys, Consumer<Item> function) {
    return new Job(this, function).run(keys);
  }

  /**
   * Makes any other call of the API, with retries. The path is percent-encoded, and the body may be null. All but a GET count as
   * changes, and get an idempotency key. It is refused on a view, whose labels it would not carry.
   */
  public JsonNode call(String method, String path, Object body) {
    if (!labels.isEmpty() || !path.startsWith("/") || path.startsWith("/v1/write")) {
      throw new RecantException(Code.INVALID, "call takes a path such as /v1/status, other than /v1/write, on a client that is not a view");
    }
    if ("GET".equals(method) && body == null) {
      return transport.read(path, null);
    }
    Handle.refuseInsideRun(transport);
    return transport.change(method, path, body == null ? null : mapper.tree(body), Map.of("Idempotency-Key", UUID.randomUUID().toString()));
  }
}

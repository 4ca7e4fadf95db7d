package com.harbormutual.recant;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One run of a transaction. Its reads show its own saves, which are applied together once the function has returned.
 * A list is invalid if it begins after a save in its range, or goes on to a record that the run has brought into it.
 */
public final class Transaction extends Handle {
  private final Map<String, StoredRecord> seen = new HashMap<>(); // the first read of each key
  private final Map<String, StoredRecord> saved = new HashMap<>();
  private final Map<String, ObjectNode> writes = new LinkedHashMap<>();
  private final List<StoredRecord> peeks = new ArrayList<>(); // checked only if the run saves their keys

  private Transaction(Recant client) {
    super(client);
  }

  static Commit run(Recant client, Consumer<Transaction> function) {
    for (Retry retry = client.transport.retry();;) {
      var transaction = new Transaction(client);
      try {
        return transaction.once(function);
      } catch (RuntimeException e) {
        if (transaction.outrun == null || !retry.await(0)) {
          throw e;
        }
      }
    }
  }

  private StoredRecord held(String key) {
    return saved.getOrDefault(key, seen.get(key));
  }

  /** Reads a key, which must be unchanged at the commit. One that the run has saved has that value, and the version that was read. */
  @Override
  public StoredRecord get(String key) {
    checkOpen();
    if (held(key) == null) {
      seen.put(key, super.get(key));
    }
    return held(key).copy();
  }

  @Override
  public List<StoredRecord> read(Collection<String> keys) {
    checkOpen();
    List<String> unseen = keys.stream().filter(key -> held(key) == null).toList();
    if (!unseen.isEmpty()) {
      super.read(unseen).forEach(record -> seen.put(record.key(), record));
    }
    return keys.stream().map(this::get).toList();
  }

  /** Reads a key that is declared and not checked, unless the run also gets or saves it. */
  public StoredRecord peek(String key) {
    checkOpen();
    if (held(key) != null) {
      return get(key);
    }
    StoredRecord record = client.get(key);
    declare(record.readSet());
    view.noteMark(record);
    peeks.add(record);
    return record.copy();
  }

  /** Replaces a record that the run has read, or creates one. */
  public void put(String key, Object value) {
    ObjectNode write = Write.put(key, value).item(client.mapper);
    save(key, write.get("value"), write);
  }

  /** Applies a merge patch to a record, which it reads if the run has not. */
  public void patch(String key, Object patch) {
    ObjectNode write = Write.patch(key, patch).item(client.mapper);
    JsonNode value = Json.merged(get(key).value(), write.get("patch"));
    save(key, value, saved.containsKey(key) ? Write.put(key, value).item(Mapper.PLAIN) : write);
  }

  /** Deletes a record, which it reads if the run has not. */
  public void delete(String key) {
    if (!get(key).exists()) {
      throw RecantException.about(key, Code.NOT_FOUND, "has no record");
    }
    save(key, null, Write.delete(key).item(client.mapper));
    if (!seen.containsKey(key) || !seen.get(key).exists()) { // the run itself had created it
      saved.remove(key);
      writes.remove(key);
      if (view.keys.get(key).assumed) {
        view.keys.remove(key);
      }
      if (read(List.of(key)).get(0).exists()) { // no write is left to find that the key was taken
        throw RecantException.about(key, Code.EXISTS, "exists, and the transaction put it without reading it");
      }
    }
  }

  private void save(String key, JsonNode value, ObjectNode write) {
    checkMaySave();
    for (StoredRecord peek : peeks) {
      if (peek.key().equals(key)) {
        view.noteState(peek);
        seen.put(key, peek);
      }
    }
    View.State state = view.state(key);
    view.keys.put(key, state);
    saved.put(key, StoredRecord.of(key, state.version, value, client.mapper));
    writes.put(key, write.put("if_version", state.version));
  }

  @Override
  StoredRecord show(StoredRecord row, String moment, Predicate<StoredRecord> holds) {
    view.addRow(row, moment);
    StoredRecord own = saved.get(row.key());
    if (own != null) {
      return holds.test(own) ? own.copy() : null;
    }
    seen.putIfAbsent(row.key(), row);
    return row.copy();
  }

  @Override
  void refuseSaves(Predicate<String> missed) {
    for (String key : saved.keySet()) {
      if (missed.test(key)) {
        throw RecantException.about(key, Code.INVALID, "was saved by the transaction, and this list would not show that; list first");
      }
    }
  }

  @Override
  boolean brings(String key, Predicate<StoredRecord> holds) {
    return holds.test(saved.get(key)) && !(seen.containsKey(key) && holds.test(seen.get(key)));
  }

  private Commit once(Consumer<Transaction> function) {
    try {
      call(() -> {
        function.accept(this);
        return null;
      });
    } catch (RuntimeException e) { // it may have failed on records that never stood together
      writes.clear();
      finish();
      throw e;
    }
    return finish();
  }

  private Commit finish() {
    view.keys.keySet().forEach(this::refuseTwoStates);
    if (!writes.isEmpty()) {
      return commit();
    }
    if (view.keys.size() > 1 || !view.moments.isEmpty()) { // one get is of one moment
      confirm();
    }
    return Commit.NOTHING;
  }

  private Commit commit() {
    refuseIfMarked();
    ObjectNode request = view.declareLists(Json.object());
    view.keys.forEach((key, state) -> {
      if (!writes.containsKey(key)) {
        request.withArray("checks").addObject().put("key", key).put("version", state.version);
      }
    });
    writes.values().forEach(view::declareWhole);
    try {
      return client.commit(request, writes.values());
    } catch (RecantException e) {
      if (e.code().raced() && e.key() != null && !view.state(e.key()).assumed) {
        outrun = e.key();
      } else if (e.code().raced()) { // a node names one failed condition, which may only follow from another
        confirm();
      }
      throw e;
    }
  }

  /** Fails unless what the run has read still holds. */
  private void confirm() {
    List<String> keys = view.keys.keySet().stream().filter(key -> !view.keys.get(key).assumed).toList();
    for (int from = 0; from < keys.size(); from += Rows.PAGE) {
      ObjectNode request = Json.object().put("values", false).set("keys", Json.texts(keys.subList(from, Math.min(from + Rows.PAGE, keys.size()))));
      for (JsonNode row : client.transport.read("/v1/read", request).get("records")) {
        String key = row.get("key").textValue();
        if (!view.keys.get(key).matches(StoredRecord.of(key, row.path("version").textValue(), row.path("absent").asBoolean() ? null : row, client.mapper))) {
          throw lose(key, "after the transaction read it");
        }
      }
    }
  }
}

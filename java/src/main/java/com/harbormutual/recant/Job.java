package com.harbormutual.recant;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** Edits many keys: it reads a batch, saves a batch, and goes again for the keys that lost a race. */
final class Job {
  private static final int BATCH = 500;
  /** After one of these, the next batch would fare no better. */
  private static final Set<Code> STOPS = Set.of(Code.UNAVAILABLE, Code.OUTCOME_UNKNOWN, Code.OVERLOADED, Code.UNAUTHENTICATED, Code.ACTOR_SUSPENDED);

  private final Recant client;
  private final Consumer<Item> function;
  private final Map<String, String> saves = new LinkedHashMap<>();
  private final Map<String, RuntimeException> failures = new LinkedHashMap<>();
  private RecantException stop;

  Job(Recant client, Consumer<Item> function) {
    this.client = client;
    this.function = function;
  }

  Map<String, String> run(Collection<String> given) {
    List<String> keys = List.copyOf(new LinkedHashSet<>(given));
    client.refuseIntentOnSeveral(keys.size());
    try {
      for (int from = 0; from < keys.size(); from += BATCH) {
        List<String> batch = keys.subList(from, Math.min(from + BATCH, keys.size()));
        Retry retry = client.transport.retry();
        do {
          batch = edit(batch);
        } while (!batch.isEmpty() && retry.await(0));
      }
    } catch (Error e) {
      throw IncompleteException.noteOn(e, saves, failures);
    }
    if (!failures.isEmpty()) {
      throw new IncompleteException(saves, failures, failures.values().iterator().next());
    }
    return saves;
  }

  /** Returns the keys that lost. */
  private List<String> edit(List<String> keys) {
    if (stop != null) {
      keys.forEach(key -> failures.put(key, stop));
      return List.of();
    }
    keys.forEach(failures::remove);
    List<StoredRecord> records;
    try {
      records = client.read(keys).records();
    } catch (RecantException e) { // One bad key fails a whole read, as do too many large values.
      if (keys.size() > 1 && !STOPS.contains(e.code())) {
        return inHalves(keys, this::edit);
      }
      keys.forEach(key -> fail(key, e));
      return List.of();
    }
    List<String> lost = new ArrayList<>();
    List<ObjectNode> writes = new ArrayList<>();
    Map<String, StoredRecord> shared = new HashMap<>();
    for (StoredRecord record : records) {
      var item = new Item(client, record, shared);
      try {
        if (stop != null) {
          throw stop;
        }
        ObjectNode write = item.run(function);
        if (write != null) {
          writes.add(write);
        }
      } catch (RuntimeException e) {
        fail(record.key(), e);
        if (item.outrun != null) {
          lost.add(record.key());
        }
      }
    }
    lost.addAll(save(writes));
    return lost;
  }

  private List<String> save(List<ObjectNode> writes) {
    List<Result> results = client.send(writes);
    if (writes.size() > 1 && results.stream().allMatch(result -> result.error() != null && result.error().code() == Code.TOO_LARGE)) {
      return inHalves(writes, this::save);
    }
    List<String> lost = new ArrayList<>();
    for (int i = 0; i < writes.size(); i++) {
      String key = writes.get(i).get("key").textValue();
      RecantException error = results.get(i).error();
      if (error == null) {
        saves.put(key, results.get(i).version());
        continue;
      }
      fail(key, error);
      if (error.code().raced()) {
        lost.add(key);
      }
    }
    return lost;
  }

  private static <T> List<String> inHalves(List<T> all, Function<List<T>, List<String>> work) {
    List<String> lost = new ArrayList<>(work.apply(all.subList(0, all.size() / 2)));
    lost.addAll(work.apply(all.subList(all.size() / 2, all.size())));
    return lost;
  }

  private void fail(String key, RuntimeException failure) {
    failures.put(key, failure);
    if (stop == null && failure instanceof RecantException e && STOPS.contains(e.code())) {
      stop = new RecantException(Code.UNAVAILABLE, "not tried, as the job had stopped at \"" + key + '"', e);
    }
  }
}

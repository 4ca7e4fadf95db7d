package com.harbormutual.recant;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs the scripts of client/model_test.go, as model_run_test.go does through the Go client, and prints their outcomes. */
final class RunScripts {
  private static final Recant CLIENT = Recant.builder(System.getenv("RECANT_ADDR"), System.getenv("RECANT_TOKEN")).retryFor(Duration.ofMinutes(1)).build();

  private final JsonNode script;
  private final int id;
  private final List<int[]> shown = new ArrayList<>();
  private final Map<String, Iterator<StoredRecord>> lists = new HashMap<>();
  private int runs;

  private RunScripts(JsonNode script) {
    this.script = script;
    id = script.get("ID").intValue();
  }

  public static void main(String[] args) throws IOException {
    ExecutorService pool = Executors.newFixedThreadPool(16);
    var outcomes = Json.list(Json.parse(System.in.readAllBytes()), script -> CompletableFuture.supplyAsync(new RunScripts(script)::outcome, pool));
    pool.shutdown();
    Json.MAPPER.writeValue(System.out, outcomes.stream().map(CompletableFuture::join).toList());
  }

  private Map<String, Object> outcome() {
    String code = "";
    try {
      if (script.get("Transact").booleanValue()) {
        CLIENT.transact(this::run);
      } else {
        CLIENT.edit(this::run);
      }
    } catch (RecantException e) {
      code = e.code().raced() ? "raced" : e.code().toString();
    }
    return Map.of("Runs", runs, "Shown", shown, "Error", code);
  }

  private void run(Handle handle) {
    runs++;
    shown.clear();
    lists.clear();
    RecantException failure = null;
    for (JsonNode step : script.get("Steps")) {
      String kind = step.get("Do").textValue();
      try {
        if ("rival".equals(kind) ? runs == 1 : failure == null) {
          step(handle, kind, step.get("Key").intValue(), step.get("Value").intValue());
        }
      } catch (RecantException e) {
        failure = e.code() == Code.NOT_FOUND ? failure : e;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  private void step(Handle handle, String kind, int number, int value) {
    String key = "java/" + id + "/" + number;
    Map<String, Object> document = Map.of("n", value, "in", Map.of("group", 2 * id + value % 2));
    switch (kind) {
      case "rival" -> { // as another thread of the same client would
        Write write = (value == 0 ? Write.delete(key) : Write.put(key, document)).regardless();
        CompletableFuture.supplyAsync(() -> CLIENT.write(List.of(write)).get(0), task -> new Thread(task).start()).join().orThrow();
      }
      case "get", "peek" -> show("peek".equals(kind) && handle instanceof Transaction tx ? tx.peek(key) : handle.get(key));
      case "scan", "query" -> {
        Lookup all = Lookup.index("java").pageSize(2);
        Lookup odd = id % 3 == 0 ? all.from(2 * id + 1).to(2 * id + 2) : all.equalTo(2 * id + 1);
        Rows<StoredRecord> rows = "scan".equals(kind) ? handle.scan(Range.prefix("java/" + id + "/").pageSize(2)) : handle.query(odd);
        if (lists.computeIfAbsent(kind, name -> rows.iterator()).hasNext()) {
          show(lists.get(kind).next());
        } else {
          lists.remove(kind);
        }
      }
      default -> {
        if (handle instanceof Transaction tx) {
          Map.<String, Runnable>of("put", () -> tx.put(key, document), "patch", () -> tx.patch(key, document), "delete", () -> tx.delete(key)).get(kind).run();
        } else if (handle instanceof Editor e && ("put".equals(kind) || lastShown(number) != 0)) {
          Map.<String, Runnable>of("put", () -> e.put(key, document), "patch", () -> e.patch(key, document), "delete", () -> e.delete(key)).get(kind).run();
        } else {
          return;
        }
        shown.add(new int[] {number, "delete".equals(kind) ? 0 : value});
      }
    }
  }

  private int lastShown(int number) {
    return shown.stream().filter(pair -> pair[0] == number).mapToInt(pair -> pair[1]).reduce(0, (earlier, later) -> later);
  }

  private void show(StoredRecord record) {
    shown.add(new int[] {record.key().charAt(record.key().length() - 1) - '0', record.exists() ? record.value().get("n").intValue() : 0});
  }
}

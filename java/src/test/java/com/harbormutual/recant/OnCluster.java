package com.harbormutual.recant;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;

/** A test with keys of its own on the cluster that java_test.go has started. */
@Timeout(300)
abstract class OnCluster {
  static final String TOKEN = System.getenv("RECANT_TOKEN");
  static final Recant CLIENT = Recant.builder(System.getenv("RECANT_ADDR"), TOKEN).build();

  final String prefix = UUID.randomUUID() + "/";
  final String key = prefix + "a";
  final String other = prefix + "b";

  static RecantException fails(Code code, Executable call) {
    RecantException e = assertThrows(RecantException.class, call);
    assertEquals(code, e.code(), e::toString);
    return e;
  }

  /** Writes from another thread, as a function's own may not. */
  static String meanwhile(String key, Object value) {
    return CompletableFuture.supplyAsync(() -> CLIENT.write(Write.put(key, value).regardless())).join();
  }

  static List<Change> history(String key) {
    return CLIENT.audit(Filter.all().keys(List.of(key))).stream().toList();
  }

  static Change last(String key) {
    List<Change> changes = history(key);
    return changes.get(changes.size() - 1);
  }

  static Set<String> keysRead(String key) {
    return Set.copyOf(last(key).json().path("reads").findValuesAsText("key"));
  }
}

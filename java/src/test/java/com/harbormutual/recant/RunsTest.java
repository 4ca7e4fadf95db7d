package com.harbormutual.recant;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The order of reads, saves and races is left to {@link RunScripts}. */
final class RunsTest extends OnCluster {
  @Test
  void savesDeclareWhatWasRead() {
    CLIENT.write(List.of(Write.put(key, 1), Write.put(other, 2), Write.put(prefix + "s/1", 3), Write.put(prefix + "s/2", 4)));
    CLIENT.edit(edit -> edit.put(prefix + "edit", edit.get(key).value().intValue() + edit.scan(prefix + "s/").iterator().next().value().intValue()));
    assertEquals(Set.of(key), keysRead(prefix + "edit"));
    assertEquals(prefix + "s/1", last(prefix + "edit").json().at("/scans/0/through").textValue());
    Commit commit = CLIENT.withReason("why").transact(tx ->
        tx.put(prefix + "tx", List.of(tx.get(key).value(), tx.peek(other).value(), tx.scan(prefix + "s/").stream().count())));
    assertEquals(Set.of(key, other, prefix + "s/1", prefix + "s/2"), keysRead(prefix + "tx"));
    JsonNode change = last(prefix + "tx").json();
    assertEquals(List.of(commit.txn(), "why", prefix + "s/", ""),
        Stream.of("/txn", "/reason", "/scans/0/prefix", "/scans/0/through").map(at -> change.at(at).asText()).toList());
  }

  @Test
  void aFunctionSavesOnlyThroughItsOwnHandle() {
    fails(Code.INVALID, () -> CLIENT.edit(edit -> CLIENT.withRun("r").write(Write.put(key, 1))));
    fails(Code.INVALID, () -> CLIENT.transact(tx -> CLIENT.commit(List.of(Write.put(key, 1)))));
    fails(Code.INVALID, () -> CLIENT.transact(tx -> CLIENT.edit(edit -> edit.put(key, 1))));
    fails(Code.INVALID, () -> CLIENT.edit(edit -> CLIENT.editEach(List.of(key), item -> item.put(1))));
    fails(Code.INVALID, () -> CLIENT.editAndGet(edit -> edit).put(key, 1));
    fails(Code.INVALID, () -> CLIENT.transactAndGet(tx -> tx.scan(prefix).stream()).count());
    CLIENT.write(Write.put(key, 2));
    assertEquals(1, history(key).size());
  }

  @Test
  void anEditThatFailsAfterASaveSaysSo() {
    var e = (IncompleteException) fails(Code.PARTLY_APPLIED, () -> CLIENT.edit(edit -> {
      edit.put(key, 1);
      throw new IllegalStateException();
    }));
    assertEquals(Map.of(key, CLIENT.get(key).version()), e.saves());
  }

  @Test
  void anIntentIsRecordedAndAnEditWithOneSavesOnce() {
    Recant paying = CLIENT.withIntent("pay", Map.of("amount", new BigDecimal("0.10")));
    fails(Code.PARTLY_APPLIED, () -> paying.edit(edit -> List.of(key, other).forEach(name -> edit.put(name, 1))));
    paying.transact(tx -> tx.put(other, 2));
    for (String name : List.of(key, other)) {
      assertEquals("{\"name\":\"pay\",\"args\":{\"amount\":0.10}}", last(name).json().path("intent").toString());
    }
  }

  @Test
  void aJobRunsAgainOnlyWhatLost() {
    List<String> keys = IntStream.range(0, 600).mapToObj(n -> prefix + n).toList();
    CLIENT.write(Write.put(key, 10));
    CLIENT.editEach(keys, item -> item.put(1));
    List<String> ran = new ArrayList<>();
    Map<String, String> saves = CLIENT.editEach(keys, item -> {
      String name = item.record().key();
      if (name.equals(keys.get(7)) && !ran.contains(name)) {
        meanwhile(name, 5);
      }
      ran.add(name);
      if (!name.equals(keys.get(9))) {
        item.put(item.record().value().intValue() + (name.equals(keys.get(8)) ? 0 : item.get(key).value().intValue()));
      }
    });
    assertEquals(List.of(601, 599), List.of(ran.size(), saves.size()));
    assertEquals(List.of(11, 15, 1, 1), CLIENT.read(keys.subList(6, 10)).records().stream().map(record -> record.value().intValue()).toList());
    assertEquals(Set.of(keys.get(599), key), keysRead(keys.get(599)));
    assertEquals(Set.of(keys.get(8)), keysRead(keys.get(8)));
  }

  @Test
  void aJobsBadKeysFailAlone() {
    String tooLong = prefix + "x".repeat(2000);
    var e = (IncompleteException) fails(Code.PARTLY_APPLIED, () -> CLIENT.editEach(List.of(key, tooLong, other, key), item -> {
      item.put(1);
      if (item.record().key().equals(other)) {
        throw new IllegalStateException();
      }
    }));
    assertEquals(Map.of(key, CLIENT.get(key).version()), e.saves());
    assertEquals(Set.of(tooLong, other), e.failures().keySet());
    assertFalse(CLIENT.get(other).exists());
  }

  @Test
  void ifCleanHeedsTheMarksOfAList() throws InterruptedException {
    CLIENT.write(Write.put(key, 1));
    CLIENT.withRun(prefix).write(Write.put(key, 2).regardless());
    CLIENT.edit(edit -> edit.put(key, edit.get(key).value().intValue() + 1));
    CLIENT.call("POST", "/v1/rollbacks", Map.of("select", Map.of("run", prefix), "reason", "test"));
    while (CLIENT.get(key).openConflicts().isEmpty()) {
      Thread.sleep(20);
    }
    fails(Code.MARKED, () -> CLIENT.ifClean().edit(edit -> edit.put(other, edit.scan(prefix).stream().count())));
    fails(Code.MARKED, () -> CLIENT.ifClean().write(Write.put(other, 1).builtOn(CLIENT.get(key).readSet())));
  }
}

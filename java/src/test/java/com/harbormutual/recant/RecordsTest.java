package com.harbormutual.recant;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.NullNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class RecordsTest extends OnCluster {
  record Policy(BigDecimal premium, int term) {}

  record Open(JsonNode premium) {}

  @Test
  void savingARecordKeepsEveryNumber() throws IOException {
    String text = "{\"a\":1200.50,\"b\":0.1000000000000000000000000001,\"c\":123456789012345678901234567890,\"d\":1e99999999999,\"e\":null}";
    CLIENT.write(Write.put(key, Json.parse(text.getBytes(StandardCharsets.UTF_8))));
    CLIENT.edit(edit -> edit.put(other, edit.get(key).value()));
    assertEquals(text, CLIENT.get(other).value().toString());
    assertEquals(new BigDecimal("1200.50"), CLIENT.get(other).value().get("a").decimalValue());
  }

  @Test
  void anyLegalRecordIsReadAndSavedBack() {
    Map<String, Integer> places = new TreeMap<>();
    for (int n = 0; n < 20_000; n++) {
      places.put("warehouse-a/aisle-%03d/shelf-%03d".formatted(n / 200, n % 200), n);
    }
    for (Object value : List.of(places, "😀".repeat(200_000), BigInteger.TEN.pow(5000), Map.of("n".repeat(60_000), 1))) {
      CLIENT.write(Write.put(key, value).regardless());
      CLIENT.edit(edit -> edit.put(key, edit.get(key).value()));
      assertEquals(value, CLIENT.get(key).as(Object.class));
    }
  }

  @Test
  void aCallThrowsForAnAbsentRecord() {
    fails(Code.NOT_FOUND, () -> CLIENT.call("GET", "/v1/records/" + key, null));
  }

  @Test
  void aRecordThatWasReadWholeIsPutBesideAReadOfSomeFields() {
    CLIENT.write(Write.put(key, Map.of("premium", 1, "tax", 2)));
    Supplier<String> part = () -> CLIENT.call("GET", "/v1/records/" + key + "?field=premium", null).get("read_set").textValue();
    CLIENT.edit(edit -> {
      edit.declare(part.get());
      edit.put(key, edit.get(key).value());
    });
    CLIENT.transact(tx -> {
      tx.declare(part.get());
      tx.put(key, tx.get(key).value());
    });
    assertEquals(3, history(key).size());
  }

  @Test
  void anIntentIsRefusedOnSeveralSaves() {
    Recant uplift = CLIENT.withIntent("uplift", 5);
    fails(Code.INVALID, () -> uplift.editEach(List.of(key, other), item -> item.put(1)));
    fails(Code.INVALID, () -> uplift.write(List.of(Write.put(key, 1), Write.put(other, 1))));
    assertEquals(Set.of(key), uplift.editEach(List.of(key, key), item -> item.put(1)).keySet());
    assertFalse(CLIENT.get(other).exists());
  }

  @Test
  void editsInTheCommonPoolAreNotInsideEachOther() {
    var start = new CompletableFuture<Void>();
    var edits = IntStream.range(0, 200).mapToObj(n -> start.thenRunAsync(() -> CLIENT.edit(edit -> edit.put(prefix + n, n)), ForkJoinPool.commonPool()));
    CompletableFuture<Void> all = CompletableFuture.allOf(edits.toArray(CompletableFuture[]::new));
    ForkJoinPool.commonPool().execute(() -> start.complete(null));
    all.join();
    assertEquals(200, CLIENT.scan(prefix).stream().count());
  }

  @Test
  void anErrorTellsWhatHadBeenSaved() {
    AssertionError error = assertThrows(AssertionError.class, () -> CLIENT.edit(edit -> {
      edit.put(key, 1);
      throw new AssertionError();
    }));
    assertEquals(List.of(Set.of(key)), Stream.of(error.getSuppressed()).map(e -> ((IncompleteException) e).saves().keySet()).toList());
  }

  @Test
  void aClassLosesNothingSilently() {
    var policy = new Policy(new BigDecimal("19.90"), 12);
    CLIENT.write(Write.put(key, policy));
    assertEquals(policy, CLIENT.get(key).as(Policy.class));
    for (Object value : List.of(Map.of("premium", 1, "term", 1.5), Map.of("premium", 1, "term", 1, "tax", 2))) {
      CLIENT.write(Write.put(key, value).regardless());
      fails(Code.INVALID, () -> CLIENT.get(key).as(Policy.class));
    }
    fails(Code.INVALID, () -> CLIENT.write(Write.put(other, Map.of("premium", Double.NaN))));
  }

  @Test
  void noMapperAltersANumber() {
    CLIENT.write(Write.put(key, Map.of("premium", 1, "term", 1.5)));
    CLIENT.write(Write.put(other, Map.of("premium", new BigDecimal("100.00"))));
    for (Recant client : List.of(Recant.builder(System.getenv("RECANT_ADDR"), TOKEN).mapper(new ObjectMapper()).build(), CLIENT)) {
      fails(Code.INVALID, () -> client.get(key).as(Policy.class));
      assertEquals("100.00", client.get(other).as(Open.class).premium().toString());
    }
  }

  @Test
  void anyKeyAndActorArriveAsTheyAre() throws IOException {
    try (var gateway = new Gateway()) {
      Recant client = Recant.builder(gateway.url(), TOKEN).build().actingFor("Zoë 李");
      for (String name : List.of("a//b", "a/../b", "{c42}/x", "a b+c&d=e?f#%2F", "é😀", "a@b.c:d", "..")) {
        client.write(Write.put(prefix + name, name));
        assertEquals(name, client.get(prefix + name).value().textValue());
        assertEquals(List.of("Zoë 李"), client.scan(prefix + name).stream().map(StoredRecord::actor).toList());
      }
      assertEquals(4, gateway.bodies.stream().filter(body -> body.has("keys")).count(), "keys that a proxy may tidy go in bodies");
      client.transact(tx -> tx.put(key, 1));
      assertEquals("Zoë 李", last(key).actor());
      String broken = prefix + "😀".charAt(0);
      fails(Code.INVALID, () -> client.scan(broken).iterator().hasNext());
      fails(Code.INVALID, () -> client.write(Write.put(broken, 1)));
    }
  }

  @Test
  void absenceIsNotNullAndThePastCanBeRead() {
    assertNull(CLIENT.get(key).version());
    String first = CLIENT.write(Write.put(key, NullNode.instance));
    assertEquals(first, fails(Code.EXISTS, () -> CLIENT.write(Write.put(key, 2).ifVersion(null))).version());
    String deletion = CLIENT.write(Write.delete(key).ifVersion(first));
    assertEquals(deletion, CLIENT.get(key).version());
    fails(Code.NOT_FOUND, () -> CLIENT.get(key).value());
    assertTrue(CLIENT.get(key, first).value().isNull());
    assertEquals(1, CLIENT.scan(Range.prefix(prefix).asOf(first)).stream().count());
    CLIENT.write(Write.put(other, 1).builtOn(CLIENT.get(key).readSet()));
    assertEquals(Set.of(key), keysRead(other));
  }

  @Test
  void aReaderListsTwoRangesAtOneMoment() {
    JsonNode issued = CLIENT.transport.change("POST", "/v1/tokens", Json.object().put("subject", "ann").set("roles", Json.texts(List.of("writer"))), Map.of());
    Recant ann = Recant.builder(System.getenv("RECANT_ADDR"), issued.get("token").textValue()).build();
    ann.write(Write.put(key, 1));
    Snapshot first = ann.scanPage(Range.prefix(prefix + "none/"), null);
    ann.write(Write.put(other, 1));
    assertEquals(List.of(key), ann.scan(Range.prefix(prefix).at(first)).stream().map(StoredRecord::key).toList());
    assertEquals(List.of(true, false), ann.readAt(List.of(key, other), first).records().stream().map(StoredRecord::exists).toList());
    ann.edit(edit -> edit.put(prefix + "sum", edit.scan(Range.prefix(prefix).at(first)).stream().count()));
    assertEquals(1, ann.get(prefix + "sum").value().intValue());
    fails(Code.FORBIDDEN, () -> ann.scanPage(Range.prefix(prefix).asOf(first.asOf()), null));
  }

  @Test
  void anEmptyListOrNameNeverMeansAll() {
    for (Filter filter : List.of(Filter.all().keys(List.of()), Filter.all().actors(List.of()), Filter.all().run(""))) {
      fails(Code.INVALID, () -> CLIENT.audit(filter).iterator().hasNext());
      fails(Code.INVALID, () -> CLIENT.feedFromNow(filter));
    }
    assertThrows(NullPointerException.class, () -> Filter.all().run(null));
    assertThrows(NullPointerException.class, () -> Lookup.index("i").from(null));
    assertEquals(Map.of(), CLIENT.editEach(List.of(), item -> item.put(1)));
  }

  @Test
  void auditsAndFeedsGiveEachChangeOnce() {
    Filter filter = Filter.all().prefix(prefix).pageSize(2);
    String before = CLIENT.write(Write.put(key, 0));
    Feed feed = CLIENT.feedFromNow(filter);
    List<String> versions = IntStream.range(0, 5).mapToObj(n -> CLIENT.withRun("r").write(Write.put(prefix + n, n))).toList();
    List<String> fed = new ArrayList<>();
    while (fed.size() < versions.size()) {
      Feed.Page page = feed.poll();
      page.changes().forEach(change -> fed.add(change.version()));
      feed = fed.size() < 2 ? feed : CLIENT.feed(filter, page.cursor());
    }
    assertEquals(versions, fed);
    assertEquals(versions, CLIENT.audit(filter.run("r")).stream().map(Change::version).toList());
    assertEquals(before, CLIENT.feed(filter, null).poll().changes().get(0).version());
  }

  @Test
  void aFeedsPartsAddUpToIt() {
    List<String> keys = IntStream.range(10, 70).mapToObj(n -> prefix + n).toList();
    CLIENT.editEach(keys, item -> item.put(1));
    List<Feed> parts = Stream.of(1, 2).map(part -> CLIENT.feed(Filter.all().prefix(prefix).part(part, 2), null)).toList();
    List<String> fed = new ArrayList<>();
    while (fed.size() < keys.size()) {
      parts.forEach(part -> part.poll().changes().forEach(change -> fed.add(change.key())));
    }
    assertEquals(keys, fed.stream().sorted().toList());
  }

  @Test
  void aFailureNamesItsRequest() {
    RecantException e = fails(Code.NOT_FOUND, () -> CLIENT.write(Write.delete(key).regardless()));
    assertTrue(e.requestId() != null && e.getMessage().contains(e.requestId()));
  }

  @Test
  void aBadCausalTokenIsForgotten() {
    Recant client = Recant.builder(Gateway.NODE, TOKEN).build();
    String version = CLIENT.write(Write.put(key, 1));
    client.observe(version);
    fails(Code.INVALID, () -> client.observe("1"));
    client.observe("7fffffffffffffff");
    fails(Code.INVALID, () -> client.get(key));
    assertTrue(client.after().compareTo(version) >= 0);
    assertEquals(version, client.get(key).version());
  }

  @Test
  void theTokenIsNotGivenAway() {
    assertThrows(IllegalArgumentException.class, () -> Recant.builder("http://db.example", TOKEN));
    RecantException e = fails(Code.UNAUTHENTICATED, () -> Recant.builder(Gateway.NODE, "sec\nret").build().get(key));
    assertFalse((e + " " + e.getCause()).contains("sec"));
  }

  @Test
  void tlsNeedsTheRightAuthority() {
    Builder builder = Recant.builder(System.getenv("RECANT_TLS_ADDR"), TOKEN);
    fails(Code.UNAVAILABLE, () -> builder.retryFor(Duration.ZERO).build().write(Write.put(key, 1)));
    builder.retryFor(Duration.ofMinutes(1)).ca(Path.of(System.getenv("RECANT_CA"))).build().write(Write.put(key, 2));
    assertEquals(2, CLIENT.get(key).value().intValue());
  }
}

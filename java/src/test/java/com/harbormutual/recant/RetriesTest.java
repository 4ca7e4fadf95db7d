package com.harbormutual.recant;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class RetriesTest extends OnCluster {
  private final Gateway gateway = new Gateway();
  private final Recant client = Recant.builder(gateway.url(), TOKEN).build();
  private final Gateway.Fault dropped = gateway::forward;
  private final Gateway.Fault badGateway = exchange -> {
    gateway.forward(exchange);
    Gateway.reply(exchange, 503, null, "{\"error\":{\"code\":\"unavailable\",\"message\":\"the gateway's own\"}}");
  };

  RetriesTest() throws IOException {}

  @AfterEach
  void close() {
    gateway.close();
  }

  @Test
  void aLostReplyAppliesNothingTwice() {
    gateway.faults.addAll(List.of(dropped, badGateway));
    String version = client.write(Write.put(key, 1));
    gateway.faults.addAll(List.of(gateway::pass, dropped, badGateway));
    client.transact(tx -> tx.put(key, tx.get(key).value().intValue() + 1));
    assertEquals(List.of(1, 2), history(key).stream().map(change -> change.value().intValue()).toList());
    assertEquals(version, history(key).get(0).version());
    assertTrue(gateway.faults.isEmpty());
  }

  @Test
  void aRefusalAfterALostAttemptLeavesDoubt() {
    for (Gateway.Fault lost : List.of(dropped, badGateway)) {
      gateway.faults.addAll(List.of(lost, Gateway.refuse(Code.UNAUTHENTICATED), lost, Gateway.refuse(Code.FORBIDDEN)));
      assertEquals("id-7", fails(Code.OUTCOME_UNKNOWN, () -> client.write(Write.put(key, 1).regardless())).requestId());
      fails(Code.OUTCOME_UNKNOWN, () -> client.commit(List.of(Write.put(key, 1).regardless())));
    }
    gateway.faults.addAll(List.of(Gateway.refuse(Code.OVERLOADED), Gateway.refuse(Code.FORBIDDEN)));
    fails(Code.FORBIDDEN, () -> client.write(Write.put(other, 1)));
  }

  /** The pom turns the JDK's own retries on. */
  @Test
  void aRepeatByTheJdkHidesNoAppliedWrite() {
    gateway.faults.add(exchange -> {
      gateway.forward(exchange);
      gateway.close();
    });
    Recant hasty = Recant.builder(gateway.url(), TOKEN).retryFor(Duration.ZERO).build();
    fails(Code.OUTCOME_UNKNOWN, () -> hasty.write(Write.put(key, 1)));
    assertTrue(CLIENT.get(key).exists());
    fails(Code.UNAVAILABLE, () -> hasty.write(Write.put(other, 1)));
  }

  @Test
  void anEditCannotHideADoubtfulSave() {
    gateway.faults.addAll(List.of(dropped, Gateway.refuse(Code.FORBIDDEN)));
    fails(Code.OUTCOME_UNKNOWN, () -> client.edit(edit -> {
      assertThrows(RecantException.class, () -> edit.put(key, 1));
      throw new IllegalStateException();
    }));
  }

  @Test
  void onlyTheItemsThatMayYetPassGoAgain() {
    gateway.faults.add(Gateway.answer(200, """
        {"results":[{"version":"00000000000000aa"},{"error":{"code":"overloaded","message":""}},{"error":{"code":"exists","message":""}}]}"""));
    List<Result> results = client.write(List.of(Write.put(key, 1), Write.put(other, 2), Write.put(prefix + "c", 3)));
    assertEquals(List.of(other), gateway.bodies.get(0).findValuesAsText("key"));
    assertEquals(Arrays.asList("00000000000000aa", CLIENT.get(other).version(), null), results.stream().map(Result::version).toList());
  }

  @Test
  void aReplyThatStallsHalfWayIsGivenUp() {
    gateway.faults.add(exchange -> {
      exchange.sendResponseHeaders(200, 100);
      exchange.getResponseBody().write('{');
      exchange.getResponseBody().flush();
      new CountDownLatch(1).await();
    });
    Recant hasty = Recant.builder(gateway.url(), TOKEN).timeout(Duration.ofMillis(500)).retryFor(Duration.ZERO).build();
    fails(Code.UNAVAILABLE, () -> hasty.get(key));
  }

  @Test
  void aUrlThatFailsIsLeft() {
    gateway.faults.addAll(Collections.nCopies(100, Gateway.refuse(Code.UNAVAILABLE)));
    for (int n = 0; n < 10; n++) {
      Recant.builder(gateway.url() + "," + Gateway.NODE, TOKEN).build().write(Write.put(prefix + n, n));
    }
    assertTrue(gateway.faults.size() >= 90);
  }

  @Test
  void theCausalTokenGoesWithTheNextRequest() {
    String version = client.write(Write.put(key, 1));
    var sent = new AtomicReference<String>();
    gateway.faults.add(exchange -> {
      sent.set(exchange.getRequestHeaders().getFirst("Recant-After"));
      gateway.pass(exchange);
    });
    client.withRun("a view").get(other);
    assertTrue(sent.get().compareTo(version) >= 0);
  }

  @Test
  void anEmptyPageIsNotTheEndAndAGapIsTold() {
    List<JsonNode> gaps = new ArrayList<>();
    gateway.faults.addAll(List.of(Gateway.answer(200, "{\"as_of\":\"a\",\"records\":[],\"cursor\":\"c\",\"gaps\":[{\"epoch\":2}]}"),
        Gateway.answer(200, "{\"as_of\":\"a\",\"records\":[{\"key\":\"k\",\"value\":1}]}")));
    assertEquals(1, Recant.builder(gateway.url(), TOKEN).onGap(gaps::add).build().scan(prefix).stream().count());
    assertEquals("[{\"epoch\":2}]", gaps.toString());
  }

  @Test
  void aJobHalvesABatchThatIsTooLargeAndStopsWhenSuspended() {
    gateway.faults.addAll(List.of(gateway::pass, exchange -> Gateway.reply(exchange, 413, null, "<html>")));
    assertEquals(Set.of(key, other), client.editEach(List.of(key, other), item -> item.put(1)).keySet());
    gateway.bodies.clear();
    gateway.faults.add(Gateway.refuse(Code.ACTOR_SUSPENDED));
    List<String> keys = IntStream.range(0, 1200).mapToObj(n -> prefix + n).toList();
    assertEquals(1200, ((IncompleteException) fails(Code.ACTOR_SUSPENDED, () -> client.editEach(keys, item -> item.put(1)))).failures().size());
    assertEquals(List.of(), gateway.bodies);
  }
}

package example;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.harbormutual.recant.Change;
import com.harbormutual.recant.Code;
import com.harbormutual.recant.Feed;
import com.harbormutual.recant.Filter;
import com.harbormutual.recant.Lookup;
import com.harbormutual.recant.Recant;
import com.harbormutual.recant.RecantException;
import com.harbormutual.recant.StoredRecord;
import com.harbormutual.recant.Write;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * A small policy service. It has no retries, tokens or read sets of its own.
 * It needs RECANT_ADDR, RECANT_TOKEN, RECANT_CA and PORT, and trusts its callers, so it listens only on loopback.
 */
public final class PolicyService {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String RATE = "rates/tax";

  record Policy(BigDecimal premium, BigDecimal tax, BigDecimal paid, String renews) {}

  private final Recant recant;
  private final AtomicLong changes = new AtomicLong();

  private PolicyService(Recant recant) {
    this.recant = recant;
  }

  public static void main(String[] args) throws IOException {
    Recant recant = Recant.builder(System.getenv("RECANT_ADDR"), System.getenv("RECANT_TOKEN")).ca(Path.of(System.getenv("RECANT_CA"))).build();
    var service = new PolicyService(recant);
    Feed feed = recant.feedFromNow(Filter.all().prefix("policy/"));
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(System.getenv("PORT"))), 0);
    server.createContext("/", service::serve);
    server.setExecutor(Executors.newCachedThreadPool());
    server.start();
    while (true) {
      service.changes.addAndGet(feed.poll().changes().size());
    }
  }

  /** Takes POST /ACTION/ID, with a JSON body. */
  private void serve(HttpExchange exchange) throws IOException {
    String[] path = exchange.getRequestURI().getPath().split("/", 3);
    int status = 200;
    Object reply;
    try {
      reply = act(path[1], path[2], exchange.getRequestBody());
    } catch (RecantException e) {
      status = e.code() == Code.NOT_FOUND ? 404 : 502;
      reply = e.getMessage();
    }
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      JSON.writeValue(exchange.getResponseBody(), reply);
    }
  }

  private Object act(String action, String id, InputStream body) throws IOException {
    String key = "policy/" + id;
    return switch (action) {
      case "create" -> recant.write(Write.put(key, JSON.readValue(body, Policy.class)));
      case "show" -> recant.get(key).as(Policy.class);
      case "tax" -> recant.editAndGet(edit -> edit.patch(key, taxed(edit.get(key), edit.get(RATE))));
      case "pay" -> pay(id, JSON.readValue(body, BigDecimal.class));
      case "renewals" -> keys(recant.query(Lookup.index("renewals").equalTo(id)).stream());
      case "retax" -> recant.withRun(id).editEach(keys(recant.scan("policy/").stream()), item -> item.patch(taxed(item.record(), item.get(RATE)))).size();
      case "history" -> recant.audit(Filter.all().keys(List.of(key))).stream().map(Change::version).toList();
      case "changes" -> changes.get();
      default -> throw new IOException("there is no action " + action);
    };
  }

  private String pay(String id, BigDecimal amount) {
    String payment = "payment/" + id + "/" + UUID.randomUUID();
    return recant.transact(tx -> {
      tx.patch("policy/" + id, Map.of("paid", tx.get("policy/" + id).as(Policy.class).paid().add(amount)));
      tx.put(payment, amount);
    }).txn();
  }

  private static Map<String, BigDecimal> taxed(StoredRecord policy, StoredRecord rate) {
    return Map.of("tax", policy.as(Policy.class).premium().multiply(rate.as(BigDecimal.class)).setScale(2, RoundingMode.HALF_EVEN));
  }

  private static List<String> keys(Stream<StoredRecord> records) {
    return records.map(StoredRecord::key).toList();
  }
}

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.harbormutual.recant.Recant;
import com.harbormutual.recant.Result;
import com.harbormutual.recant.StoredRecord;
import com.harbormutual.recant.Write;
import java.io.File;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Does the work of time_python.py through the Java client, three times, as the first is before the JVM has compiled it.
 *
 *     java -cp JARS scripts/TimeJava.java DIR SECTIONS
 */
final class TimeJava {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Random RANDOM = new Random();

  private final Map<String, ObjectNode> values = new TreeMap<>();
  private final Map<String, String> versions = new HashMap<>();
  private final Recant client;

  private TimeJava(Recant client) {
    this.client = client;
  }

  public static void main(String[] args) throws IOException {
    var cluster = JSON.readTree(new File(args[0], "cluster.json"));
    Recant client = Recant.builder(String.join(",", cluster.get("nodes").findValuesAsText("http")), cluster.get("token").asText()).build();
    for (int pass = 0; pass < 3; pass++) {
      new TimeJava(client).pass(Integer.parseInt(args[1]));
    }
  }

  private static ObjectNode policy(int sections) {
    ObjectNode policy = JSON.createObjectNode();
    for (int s = 0; s < sections; s++) {
      ObjectNode section = policy.putObject("section" + s).put("note", UUID.randomUUID().toString().replace("-", "").repeat(3))
          .put("limit", RANDOM.nextInt(1_000_000)).put("active", true).set("rate", DecimalNode.valueOf(BigDecimal.valueOf(RANDOM.nextInt(10_000), 2)));
      RANDOM.ints(4, 0, 999).forEach(code -> section.withArray("codes").add("C" + code));
    }
    return policy;
  }

  private void pass(int sections) {
    int records = 50_000 / sections;
    while (values.size() < records) {
      values.put("timed/" + UUID.randomUUID().toString().substring(24), policy(sections));
    }
    List<String> keys = List.copyOf(values.keySet());
    var batches = IntStream.range(0, 10).mapToObj(n -> keys.subList(n * records / 10, (n + 1) * records / 10)).toList();
    var singles = RANDOM.ints(Math.min(records, 1000), 0, records).mapToObj(n -> List.of(keys.get(n))).toList();
    time("put", batches, batch -> write(batch, key -> Write.put(key, values.get(key))));
    for (var work : List.of(batches, singles)) {
      time("patch", work, batch -> write(batch, this::patch));
      time("read", work, this::read);
    }
  }

  private Write patch(String key) {
    int edit = RANDOM.nextInt(1_000_000);
    values.get(key).put("edit", edit);
    return Write.patch(key, Map.of("edit", edit)).ifVersion(versions.get(key));
  }

  private void write(List<String> batch, Function<String, Write> write) {
    List<Result> results = client.write(batch.stream().map(write).toList());
    IntStream.range(0, batch.size()).forEach(i -> versions.put(batch.get(i), results.get(i).orThrow()));
  }

  private void read(List<String> batch) {
    List<StoredRecord> found = batch.size() > 1 ? client.read(batch).records() : List.of(client.get(batch.get(0)));
    for (int i = 0; i < batch.size(); i++) {
      if (!found.get(i).version().equals(versions.get(batch.get(i))) || !found.get(i).value().equals(values.get(batch.get(i)))) {
        throw new AssertionError(batch.get(i));
      }
    }
  }

  private static void time(String name, List<List<String>> work, Consumer<List<String>> call) {
    long began = System.nanoTime();
    work.forEach(call);
    System.out.printf("%-5s %3d at a time: %6.0f records a second%n", name, work.get(0).size(), 1e9 * work.size() * work.get(0).size() / (System.nanoTime() - began));
  }
}

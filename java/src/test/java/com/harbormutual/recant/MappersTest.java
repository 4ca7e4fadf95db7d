package com.harbormutual.recant;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.jsontype.BasicPolymorphicTypeValidator;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class MappersTest extends OnCluster {
  private static final String STORED = "{\"premium\":1200,\"claims\":[],\"hold\":null}";

  @SuppressWarnings("deprecation")
  private final Recant client = Recant.builder(Gateway.NODE, TOKEN).mapper(JsonMapper.builder().serializationInclusion(JsonInclude.Include.NON_NULL)
      .enable(JsonWriteFeature.WRITE_NUMBERS_AS_STRINGS)
      .disable(SerializationFeature.WRITE_EMPTY_JSON_ARRAYS, SerializationFeature.WRITE_DATES_AS_TIMESTAMPS).build()).build();

  @JsonIgnoreProperties("password")
  static final class Account extends TreeMap<String, String> {
    private static final long serialVersionUID = 1;
  }

  record Holder(Object tree) {}

  static final class Tags extends ArrayList<String> {
    private static final long serialVersionUID = 1;

    @JsonValue
    String joined() {
      return String.join(",", this);
    }
  }

  private static JsonNode json(String text) throws IOException {
    return Json.parse(text.getBytes(StandardCharsets.UTF_8));
  }

  private String stored(String name) {
    return CLIENT.get(name).value().toString();
  }

  @Test
  void aPatchKeepsItsNulls() {
    CLIENT.write(Write.put(key, Map.of("hold", 1, "address", Map.of("flat", 2))));
    Map<String, Object> patch = new TreeMap<>(Map.of("address", Collections.singletonMap("flat", null)));
    patch.put("hold", null);
    client.edit(edit -> {
      edit.get(key);
      edit.patch(key, patch);
    });
    assertEquals("{\"address\":{}}", stored(key));
  }

  @Test
  void whatWasReadIsSavedAsItWas() throws IOException {
    CLIENT.write(Write.put(key, json(STORED)));
    client.transact(tx -> {
      JsonNode read = tx.get(key).value();
      tx.put(other, List.of(read, Map.of("in", read)));
      tx.patch(key, Map.of("state", "open"));
      tx.patch(key, Collections.singletonMap("state", null));
    });
    assertEquals(STORED, stored(key));
    assertEquals("[%1$s,{\"in\":%1$s}]".formatted(STORED), stored(other));
  }

  @Test
  void theMapperStillConvertsClassesWhereverTheyAre() {
    var tags = new Tags();
    tags.addAll(List.of("a", "b"));
    client.write(Write.put(key, List.of(Map.of(DayOfWeek.MONDAY, tags), Json.object().putPOJO("due", new Date(0)), 5)));
    assertEquals("[{\"MONDAY\":\"a,b\"},{\"due\":\"1970-01-01T00:00:00.000+00:00\"},\"5\"]", stored(key));
  }

  private static Recant with(JsonMapper.Builder mapper) {
    return Recant.builder(Gateway.NODE, TOKEN).mapper(mapper.build()).build();
  }

  @Test
  void aMapWithRulesOfItsOwnIsAClass() {
    var account = new Account();
    account.putAll(Map.of("name", "ann", "password", "secret"));
    client.write(Write.put(key, List.of(account)));
    assertEquals("[{\"name\":\"ann\"}]", stored(key));
  }

  @Test
  void aMapperThatWrapsValuesReadsWhatItSaved() {
    var anyType = BasicPolymorphicTypeValidator.builder().allowIfBaseType(Object.class).build();
    for (Recant wrapping : List.of(with(JsonMapper.builder().activateDefaultTyping(anyType, ObjectMapper.DefaultTyping.NON_FINAL)),
        with(JsonMapper.builder().enable(SerializationFeature.WRAP_ROOT_VALUE).enable(DeserializationFeature.UNWRAP_ROOT_VALUE)))) {
      Map<String, Integer> value = new TreeMap<>(Map.of("a", 1));
      wrapping.write(Write.put(key, value).regardless());
      assertEquals(value, wrapping.get(key).as(TreeMap.class));
      wrapping.write(Write.put(other, new Holder(Json.object().put("a", 1))).regardless());
    }
  }

  @Test
  void aClassPatchesWhatItWrapped() {
    Recant wrapping = with(JsonMapper.builder().enable(SerializationFeature.WRAP_ROOT_VALUE));
    wrapping.write(List.of(Write.put(key, new Holder(1)), Write.patch(key, new Holder(2)).regardless()));
    assertEquals("{\"Holder\":{\"tree\":2}}", stored(key));
  }

  @Test
  void aNameThatMapsIgnoreCostsAPatchNoNull() {
    CLIENT.write(Write.put(key, Map.of("hold", 1)));
    Map<String, Object> patch = new TreeMap<>(Map.of("password", "secret"));
    patch.put("hold", null);
    with(JsonMapper.builder().serializationInclusion(JsonInclude.Include.NON_NULL).withConfigOverride(Map.class,
        maps -> maps.setIgnorals(JsonIgnoreProperties.Value.forIgnoredProperties("password")))).write(Write.patch(key, patch).regardless());
    assertEquals("{}", stored(key));
  }

  @Test
  void aMapperThatWantsPlainDecimalsGetsThemInATree() {
    with(JsonMapper.builder().enable(JsonGenerator.Feature.WRITE_BIGDECIMAL_AS_PLAIN)).write(Write.put(key, Json.object().put("a", new BigDecimal("1.2E+3"))));
    assertEquals("{\"a\":1200}", stored(key));
  }

  @Test
  void aLookupFindsWhatTheMapperSaved() {
    String index = "due-" + prefix.substring(0, 8);
    CLIENT.call("PUT", "/v1/indexes/" + index, Map.of("prefix", prefix, "field", "due"));
    while (!"ready".equals(CLIENT.call("GET", "/v1/indexes/" + index, null).get("state").asText())) {
      Thread.yield();
    }
    client.write(List.of(Write.put(key, Map.of("due", new Date(0))), Write.put(other, Json.object().put("due", 5))));
    Lookup due = Lookup.index(index).to(new Date(1000));
    assertEquals(List.of(key), client.query(due).stream().map(StoredRecord::key).toList());
    assertEquals(1L, client.<Long>transactAndGet(tx -> tx.query(due).stream().count()));
    assertEquals(1, client.query(Lookup.index(index).equalTo(IntNode.valueOf(5))).stream().count());
    fails(Code.INVALID, () -> client.queryPage(Lookup.index(index).equalTo(5), null));
  }

  @Test
  void aDecimalThatIsPutInATreeKeepsItsScale() {
    CLIENT.write(Write.put(key, Map.of()));
    CLIENT.edit(edit -> edit.put(key, ((ObjectNode) edit.get(key).value()).put("a", new BigDecimal("1200.00")).put("b", new BigDecimal(120_000))));
    assertEquals("{\"a\":1200.00,\"b\":120000}", stored(key));
  }
}

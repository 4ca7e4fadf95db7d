package com.harbormutual.recant;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;

/** The keys of a scan. Each method returns a new one. */
public final class Range {
  final ObjectNode fields;

  private Range(ObjectNode fields) {
    this.fields = fields;
  }

  public static Range prefix(String prefix) {
    return new Range(Json.with(Json.object().put("limit", Rows.PAGE), "prefix", prefix));
  }

  /** Begins above a key, which has the prefix. */
  public Range after(String key) {
    return new Range(Json.with(fields, "after", key));
  }

  /** Ends with a key, which has the prefix. */
  public Range through(String key) {
    return new Range(Json.with(fields, "through", key));
  }

  /** Reads the past, at a version or an RFC 3339 time. */
  public Range asOf(String moment) {
    return new Range(Json.with(fields, "as_of", moment));
  }

  /** Reads at the moment of another list's first page. For an hour, the caller who got that needs no role auditor. */
  public Range at(Snapshot first) {
    return new Range(first.pin(fields));
  }

  public Range pageSize(int records) {
    return new Range(Json.with(fields, "limit", records));
  }

  String path(String cursor) {
    List<String> pairs = new ArrayList<>();
    (cursor == null ? fields : Json.with(fields, "cursor", cursor)).fields()
        .forEachRemaining(field -> pairs.add(field.getKey() + "=" + Transport.escape(field.getValue().asText())));
    return "/v1/records?" + String.join("&", pairs);
  }

  /** Returns it as a write declares it, up to a key or, for null, to its end. */
  ObjectNode declared(String moment, String reached) {
    ObjectNode scan = fields.deepCopy().put("as_of", moment).without(List.of("limit", "permit"));
    return reached == null ? scan : scan.put("through", reached);
  }

  /** Tells whether a key is within the fields of a range, or of a declared one. */
  static boolean holds(JsonNode range, String key) {
    String through = range.path("through").asText();
    return key.startsWith(range.get("prefix").asText()) && Json.compare(key, range.path("after").asText()) > 0
        && (through.isEmpty() || Json.compare(key, through) <= 0);
  }
}

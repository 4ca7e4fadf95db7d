package com.harbormutual.recant;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** A transaction's ID, and the version of each key that it saved. If it saved none, the ID is null. */
public record Commit(String txn, Map<String, String> versions) {
  static final Commit NOTHING = new Commit(null, Map.of());

  static Commit of(JsonNode reply) {
    Map<String, String> versions = new LinkedHashMap<>();
    reply.path("results").forEach(row -> versions.put(row.get("key").textValue(), row.get("version").textValue()));
    return new Commit(reply.path("txn").textValue(), Collections.unmodifiableMap(versions));
  }
}

package com.harbormutual.recant;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;

/** A row of history. Its json has every field that the API gives, such as "reads" and "reason". */
public record Change(JsonNode json) {
  public String key() {
    return json.get("key").textValue();
  }

  public String version() {
    return json.get("version").textValue();
  }

  public Instant time() {
    return Instant.parse(json.get("time").textValue());
  }

  public String actor() {
    return json.get("actor").textValue();
  }

  /** Returns put, patch, delete, revert or resolve. */
  public String op() {
    return json.get("op").textValue();
  }

  /** Returns the whole value afterwards, or a missing node if there is no record. */
  public JsonNode value() {
    return json.path("value");
  }
}

package com.harbormutual.recant;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;

/** A key at one moment, with or without a record. */
public final class StoredRecord {
  private final JsonNode row;
  private final Mapper mapper;

  StoredRecord(JsonNode row, Mapper mapper) {
    this.row = row;
    this.mapper = mapper;
  }

  /** A null value is no record. */
  static StoredRecord of(String key, String version, JsonNode value, Mapper mapper) {
    ObjectNode row = Json.object().put("key", key).put("version", version);
    return new StoredRecord(value == null ? row : row.set("value", value), mapper);
  }

  StoredRecord copy() {
    return new StoredRecord(row.deepCopy(), mapper);
  }

  public String key() {
    return row.get("key").textValue();
  }

  public boolean exists() {
    return row.has("value");
  }

  /** Returns the version of the record or of its deletion, or null if the key has never had one. */
  public String version() {
    return row.path("version").textValue();
  }

  /** Returns who saved it, or null. */
  public String actor() {
    return row.path("actor").textValue();
  }

  /** Returns the value, whose numbers are exact, or throws {@link Code#NOT_FOUND}. */
  public JsonNode value() {
    if (!exists()) {
      throw RecantException.about(key(), Code.NOT_FOUND, "has no record");
    }
    return row.get("value");
  }

  /** Returns the value as a class of yours. Unless your own mapper allows it, a field that the class lacks is {@link Code#INVALID}. */
  public <T> T as(Class<T> type) {
    try {
      return mapper.as(value(), type);
    } catch (IOException e) {
      throw new RecantException(Code.INVALID, '"' + key() + "\" is no " + type.getSimpleName() + ": " + e.getMessage(), e);
    }
  }

  /** Returns the rollbacks in which the key has an open conflict, so that its value may be built on a bad one. */
  public List<String> openConflicts() {
    return Json.list(row.path("open_conflicts"), JsonNode::textValue);
  }

  /** Returns what stands for a get in {@link Write#builtOn}. It is null for a record of a list, whose snapshot has one. */
  public String readSet() {
    return row.path("read_set").textValue();
  }

  @Override
  public String toString() {
    return key() + "@" + version();
  }
}

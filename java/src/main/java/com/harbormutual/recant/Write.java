package com.harbormutual.recant;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.Objects;

/** One write. Each method returns a new one. A put with no condition only creates. */
public final class Write {
  private final ObjectNode fields;
  private final Object content;

  private Write(ObjectNode fields, Object content) {
    this.fields = fields;
    this.content = content;
  }

  private static Write of(String op, String key, Object content) {
    return new Write(Json.object().put("op", op).put("key", Objects.requireNonNull(key, "key")), content);
  }

  /** Saves anything that Jackson can write. For JSON's null, give a NullNode. */
  public static Write put(String key, Object value) {
    return of("put", key, Objects.requireNonNull(value, "value"));
  }

  /** Applies an RFC 7396 merge patch, in which a null removes its field. */
  public static Write patch(String key, Object patch) {
    return of("patch", key, Objects.requireNonNull(patch, "patch"));
  }

  public static Write delete(String key) {
    return of("delete", key, null);
  }

  /** Applies it only if this is still the record's version. Null, as for a key that has never had a record, lets a put only create. */
  public Write ifVersion(String version) {
    return new Write(fields.deepCopy().put("if_version", version), content);
  }

  /** Applies it whatever the record holds. No rollback can then tell what the value was computed from. */
  public Write regardless() {
    return new Write(fields.deepCopy().put("patch".equals(op()) ? "unconditional" : "overwrite", true), content);
  }

  /** Declares what it was computed from, by the read sets of records and snapshots. */
  public Write builtOn(String... readSets) {
    ObjectNode more = fields.deepCopy();
    more.withArray("read_sets").addAll(Json.texts(Arrays.asList(readSets)));
    return new Write(more, content);
  }

  /** Makes it safe to repeat in a later call or another process, for ten minutes. The client's own retries need none. */
  public Write idempotencyKey(String key) {
    return new Write(Json.with(fields, "idempotency_key", key), content);
  }

  String op() {
    return fields.get("op").textValue();
  }

  String key() {
    return fields.get("key").textValue();
  }

  ObjectNode item(Mapper mapper) {
    ObjectNode item = fields.deepCopy();
    if (content == null) {
      return item;
    }
    return "put".equals(op()) ? item.set("value", mapper.value(content)) : item.set("patch", mapper.tree(content));
  }
}

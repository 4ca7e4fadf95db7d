package com.harbormutual.recant;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collection;

/** Which changes an audit or a feed gives. Each method returns a new one. An empty list or name is invalid, and never means all. */
public final class Filter {
  final ObjectNode fields;

  private Filter(ObjectNode fields) {
    this.fields = fields;
  }

  public static Filter all() {
    return new Filter(Json.object().put("limit", Rows.PAGE));
  }

  private Filter with(String name, Object value) {
    return new Filter(Json.with(fields, name, value));
  }

  public Filter actors(Collection<String> names) {
    return with("actor", Json.texts(names));
  }

  public Filter via(String delegate) {
    return with("via", delegate);
  }

  public Filter keys(Collection<String> keys) {
    return with("keys", Json.texts(keys));
  }

  public Filter prefix(String prefix) {
    return with("prefix", prefix);
  }

  public Filter run(String run) {
    return with("run", run);
  }

  public Filter rollback(String id) {
    return with("rollback", id);
  }

  public Filter txn(String id) {
    return with("txn", id);
  }

  /** Begins at a version or an RFC 3339 time. */
  public Filter from(String moment) {
    return with("from", moment);
  }

  /** Ends an audit before a version or an RFC 3339 time. */
  public Filter to(String moment) {
    return with("to", moment);
  }

  /** Adds to each change the value that it replaced, as "before", and the "fields" that differ. */
  public Filter withDifferences() {
    return with("before", true).with("fields", true);
  }

  /** Takes one of a feed's parts, counting from 1. Each key stays in one part. */
  public Filter part(int part, int parts) {
    return with("part", part).with("parts", parts);
  }

  public Filter pageSize(int changes) {
    return with("limit", changes);
  }
}

package com.harbormutual.recant;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/**
 * Records as they stood at one moment: those that were asked for, or a page.
 *
 * @param cursor continues the list, and is null on its last page. Even an empty page can have one
 * @param readSet stands for all of it in {@link Write#builtOn}: for a page, its range, deletions included
 * @param permit comes with the first page of a list of the present, and is otherwise null. See {@link Range#at}
 */
public record Snapshot(List<StoredRecord> records, String asOf, String cursor, String readSet, String permit) {
  static Snapshot of(JsonNode reply, Mapper mapper) {
    return new Snapshot(Json.list(reply.get("records"), row -> new StoredRecord(row, mapper)),
        reply.get("as_of").textValue(), reply.path("cursor").textValue(), reply.path("read_set").textValue(), reply.path("permit").textValue());
  }

  /** Returns a request's fields, at this moment. */
  ObjectNode pin(ObjectNode fields) {
    ObjectNode pinned = Json.with(fields, "as_of", asOf);
    return permit == null ? pinned : pinned.put("permit", permit);
  }
}

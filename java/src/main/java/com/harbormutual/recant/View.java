package com.harbormutual.recant;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What one run has read. It holds one state of each key, and a save of the key is conditional on that.
 * A run that has been shown two cannot save the key, as nothing tells which it built on.
 */
final class View {
  /** A key as the run first read it, or as an edit's last save left it. */
  static final class State {
    final String version;
    final boolean exists;
    /** The state that the edit's own save replaced, which an earlier snapshot may show again. */
    final State former;
    /** The run has not read the key, and only takes it to be absent. */
    boolean assumed;
    private boolean contradicted;

    State(String version, boolean exists, State former) {
      this.version = version;
      this.exists = exists;
      this.former = former;
    }

    boolean saved() {
      return former != null;
    }

    /** Takes all absences for one, as a scan does not tell a deletion's version. */
    boolean matches(StoredRecord record) {
      return exists == record.exists() && (!exists || version.equals(record.version()));
    }
  }

  private static final String NEVER_EXISTED = "0000000000000001";

  private record Read(String key, String version) {}

  /** These come from reads of the present. A save on a read of the past could fail however often the function ran. */
  final Map<String, State> keys = new LinkedHashMap<>();
  /** Those of the snapshots that the run took of the present. */
  final Set<String> moments = new HashSet<>();
  /** How far each scan has come. */
  final Map<Object, ObjectNode> scans = new LinkedHashMap<>();
  final Set<String> readSets = new LinkedHashSet<>();
  private final Set<Read> reads = new LinkedHashSet<>();
  private final Set<Read> listed = new HashSet<>(); // each key of a list, with the list's moment
  private StoredRecord marked;

  void addRead(String key, String version) {
    if (version != null) {
      reads.add(new Read(key, version));
    }
  }

  StoredRecord addRecord(StoredRecord record) {
    addRead(record.key(), record.version());
    noteState(record);
    return record;
  }

  void addRow(StoredRecord row, String moment) {
    noteState(row);
    listed.add(new Read(row.key(), moment));
  }

  void noteState(StoredRecord record) {
    noteMark(record);
    State state = keys.computeIfAbsent(record.key(), key -> new State(record.version(), record.exists(), null));
    state.contradicted |= !state.assumed && Stream.iterate(state, Objects::nonNull, held -> held.former).noneMatch(held -> held.matches(record));
  }

  void noteMark(StoredRecord record) {
    if (marked == null && !record.openConflicts().isEmpty()) {
      marked = record;
    }
  }

  /** A mark may be gone by the time of the save, so the run remembers it. */
  void refuseIfMarked() {
    if (marked != null) {
      throw RecantException.about(marked.key(), Code.MARKED, "was marked by " + marked.openConflicts() + " when it was read, so that value may be wrong");
    }
  }

  /** Returns what a save of a key must find. */
  State state(String key) {
    State state = keys.get(key);
    if (state == null) {
      state = new State(null, false, null);
      state.assumed = !passedOver(key);
    }
    return state;
  }

  /** Tells whether a scan of the present has shown a key to be absent. Scans leave out system records. */
  private boolean passedOver(String key) {
    return !key.startsWith("_") && scans.values().stream().anyMatch(scan -> {
      String moment = scan.get("as_of").textValue();
      return moments.contains(moment) && !listed.contains(new Read(key, moment)) && Range.holds(scan, key);
    });
  }

  boolean hasTwoStates(String key) {
    State state = state(key);
    return state.contradicted || state.exists && !state.saved() && passedOver(key);
  }

  /** Adds the lists and read sets to a write or a transaction. */
  ObjectNode declareLists(ObjectNode request) {
    if (!scans.isEmpty()) {
      request.putArray("scans").addAll(scans.values());
    }
    return readSets.isEmpty() ? request : request.set("read_sets", Json.texts(readSets));
  }

  /** Adds all that was read to a write, but for the version that it replaces. */
  ObjectNode declareAll(ObjectNode item) {
    var replaced = new Read(item.get("key").textValue(), item.path("if_version").textValue());
    reads.stream().filter(read -> !read.equals(replaced))
        .forEach(read -> item.withArray("reads").addObject().put("key", read.key()).put("version", read.version()));
    keys.forEach((key, state) -> {
      if (state.version == null && !state.assumed && !key.equals(replaced.key())) { // a replay may come to create it
        item.withArray("reads").addObject().put("key", key).put("version", NEVER_EXISTED);
      }
    });
    declareWhole(item);
    return declareLists(item);
  }

  /** Has a put declare what it replaces, or a node would go by a declared set, which may be of some fields. This client reads only whole records. */
  void declareWhole(ObjectNode item) {
    if ("put".equals(item.get("op").textValue()) && item.hasNonNull("if_version") && !readSets.isEmpty()) {
      item.withArray("reads").addObject().<ObjectNode>set("key", item.get("key")).set("version", item.get("if_version"));
    }
  }
}

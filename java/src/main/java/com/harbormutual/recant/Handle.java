package com.harbormutual.recant;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One run of a function. It notes what is read, to declare that on what is saved. It serves only that function, on its thread. */
public abstract class Handle {
  private static final ThreadLocal<Handle> RUNNING = new ThreadLocal<>();

  final Recant client;
  final View view = new View();
  /** A key that someone else changed after the run had read it. */
  String outrun;
  private final Handle outer = RUNNING.get();
  private final Map<String, JsonNode> indexes = new HashMap<>();
  private Thread thread = Thread.currentThread();

  Handle(Recant client) {
    this.client = client;
  }

  static void refuseInsideRun(Transport transport) {
    for (Handle run = RUNNING.get(); run != null; run = run.outer) {
      if (run.client.transport == transport) {
        throw new RecantException(Code.INVALID, "the client changes nothing inside the function of an edit, a transaction or a job, "
            + "as that would be applied each time that the function runs; save through the handle");
      }
    }
  }

  /** Calls the run's function. The handle ends with it, as nothing would check later work or run it again. */
  final <T> T call(Supplier<T> function) {
    RUNNING.set(this);
    try {
      return function.get();
    } finally {
      thread = null;
      RUNNING.set(outer);
    }
  }

  final void checkOpen() {
    if (thread != Thread.currentThread()) {
      throw new RecantException(Code.INVALID, "a handle works only until its function returns, and only on that thread");
    }
  }

  final void checkMaySave() {
    checkOpen();
    if (outer != null) {
      throw new RecantException(Code.INVALID, "nothing can be saved inside the function of another edit, transaction or job, "
          + "as it would be applied each time that the function runs; pass the handle down");
    }
  }

  final void refuseIfMarked() {
    if (client.labels.has("if_clean")) {
      view.refuseIfMarked();
    }
  }

  final RecantException lose(String key, String when) {
    outrun = key;
    return RecantException.about(key, Code.VERSION_MISMATCH, "changed " + when);
  }

  final void refuseTwoStates(String key) {
    if (view.hasTwoStates(key)) {
      throw lose(key, "between two of the function's reads");
    }
  }

  /** Reads a key. Finding it deleted counts as reading the deletion. */
  public StoredRecord get(String key) {
    checkOpen();
    return view.addRecord(client.get(key));
  }

  /** Reads the past. That is declared, but a save is never conditional on it. */
  public final StoredRecord get(String key, String asOf) {
    checkOpen();
    StoredRecord record = client.get(key, asOf);
    declare(record.readSet());
    return record;
  }

  /** Reads keys from one snapshot, in order, absent ones included. */
  public List<StoredRecord> read(Collection<String> keys) {
    checkOpen();
    Snapshot snapshot = client.read(keys);
    view.moments.add(snapshot.asOf());
    snapshot.records().forEach(view::addRecord);
    return snapshot.records();
  }

  /** Adds reads that were made elsewhere, as in an earlier request, to the run's saves. They are not checked. */
  public final void declare(String... readSets) {
    checkOpen();
    view.readSets.addAll(List.of(readSets));
  }

  public final Rows<StoredRecord> scan(String prefix) {
    return scan(Range.prefix(prefix));
  }

  /** Scans, as one read: of every key up to the last that it has given, deletions included, and of the whole range once it has ended. */
  public final Rows<StoredRecord> scan(Range range) {
    return new Rows<>(() -> new Listing(range.fields.has("as_of")) {
      private String reached = "";

      @Override
      Snapshot fetch(String cursor) {
        if (cursor == null && !past) {
          refuseSaves(key -> Range.holds(range.fields, key));
        }
        return client.scanPage(range, cursor);
      }

      @Override
      boolean holds(StoredRecord record) {
        return record.exists();
      }

      @Override
      void reach(String next) {
        if (!past) {
          refuseSaves(key -> !view.keys.get(key).exists && Range.holds(range.fields, key)
              && Json.compare(reached, key) < 0 && (next == null || Json.compare(key, next) < 0));
        }
        reached = next;
        view.scans.put(this, range.declared(moment, next));
      }
    });
  }

  /** Looks records up, as one read of all the pages that it has fetched. */
  public final Rows<StoredRecord> query(Lookup given) {
    Lookup lookup = given.spelled(client.mapper);
    Supplier<JsonNode> index = () -> indexes.computeIfAbsent(lookup.fields.get("index").textValue(),
        name -> client.transport.read("/v1/indexes/" + Transport.escape(name), null));
    return new Rows<>(() -> new Listing(lookup.fields.has("as_of")) {
      @Override
      Snapshot fetch(String cursor) {
        if (cursor == null && !past) {
          refuseSaves(key -> key.startsWith(index.get().path("prefix").asText()));
        }
        Snapshot page = client.queryPage(lookup, cursor);
        view.readSets.add(page.readSet());
        return page;
      }

      @Override
      boolean holds(StoredRecord record) {
        return lookup.holds(index.get(), record);
      }

      @Override
      void reach(String next) {
        if (!past) {
          refuseSaves(key -> brings(key, this::holds));
        }
      }
    });
  }

  /** Notes a row of a list of the present, and returns what the function gets for it, or null. */
  StoredRecord show(StoredRecord row, String moment, Predicate<StoredRecord> holds) {
    view.addRow(row, moment);
    return row;
  }

  /** Fails if a list would miss a save that is yet to be applied. Only a transaction reads on after such a save. */
  void refuseSaves(Predicate<String> missed) {}

  /** Tells whether such a save brings its record into a list. */
  boolean brings(String key, Predicate<StoredRecord> holds) {
    return false;
  }

  /** One pass over a scan or a lookup. A row is read only once the function is given it. */
  private abstract class Listing implements Supplier<StoredRecord> {
    final boolean past;
    String moment;
    private boolean ended;
    private final Supplier<StoredRecord> rows = Rows.paged(this::page, Snapshot::records, Snapshot::cursor);

    Listing(boolean past) {
      this.past = past;
    }

    abstract Snapshot fetch(String cursor);

    abstract boolean holds(StoredRecord record);

    /** Notes that the list has come to a key or, for null, to its end. */
    abstract void reach(String next);

    private Snapshot page(String cursor) {
      Snapshot page = fetch(cursor);
      moment = page.asOf();
      if (!past) {
        view.moments.add(moment);
      }
      return page;
    }

    @Override
    public StoredRecord get() {
      checkOpen();
      StoredRecord shown = null;
      while (shown == null && !ended) {
        StoredRecord row = rows.get();
        reach(row == null ? null : row.key());
        ended = row == null;
        shown = ended || past ? row : show(row, moment, this::holds);
      }
      return shown;
    }
  }
}

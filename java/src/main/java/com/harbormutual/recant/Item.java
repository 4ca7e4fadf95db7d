package com.harbormutual.recant;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.function.Consumer;

/** One key of a job, which its function may save once. What else the function reads through this is declared on that save alone. */
public final class Item extends Handle {
  private final StoredRecord record;
  private final Map<String, StoredRecord> shared;
  private ObjectNode write;

  Item(Recant client, StoredRecord record, Map<String, StoredRecord> shared) {
    super(client);
    this.record = view.addRecord(record);
    this.shared = shared;
  }

  /** Returns the record to edit, which may be absent. */
  public StoredRecord record() {
    return record;
  }

  /** Reads another key, such as a table of rates. It is fetched once for a whole batch. */
  @Override
  public StoredRecord get(String key) {
    checkOpen();
    return key.equals(record.key()) ? record : view.addRecord(shared.computeIfAbsent(key, client::get).copy());
  }

  public void put(Object value) {
    save(Write.put(record.key(), value));
  }

  public void patch(Object patch) {
    save(Write.patch(record.key(), patch));
  }

  public void delete() {
    save(Write.delete(record.key()));
  }

  private void save(Write save) {
    checkMaySave();
    if (write != null) {
      throw RecantException.about(record.key(), Code.INVALID, "is already saved, and a job saves each key once");
    }
    if (!record.exists() && !"put".equals(save.op())) {
      throw RecantException.about(record.key(), Code.NOT_FOUND, "has no record");
    }
    write = save.ifVersion(record.version()).item(client.mapper);
  }

  /** Runs the function, and returns its write, or null. */
  ObjectNode run(Consumer<Item> function) {
    call(() -> {
      function.accept(this);
      return null;
    });
    if (write == null) {
      return null;
    }
    refuseIfMarked();
    refuseTwoStates(record.key());
    return view.declareAll(write);
  }
}

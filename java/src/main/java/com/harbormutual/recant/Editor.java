package com.harbormutual.recant;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/** One run of an edit. Each save is applied at once, if its record is still as the run saw it, and declares all that was read. */
public final class Editor extends Handle {
  private final Map<String, String> applied = new LinkedHashMap<>();
  private final Map<String, RuntimeException> unknown = new LinkedHashMap<>();

  private Editor(Recant client) {
    super(client);
  }

  static <T> T run(Recant client, Function<Editor, T> function) {
    for (Retry retry = client.transport.retry();;) {
      var editor = new Editor(client);
      try {
        return editor.call(() -> function.apply(editor));
      } catch (RuntimeException e) {
        if (!editor.applied.isEmpty() || !editor.unknown.isEmpty()) {
          throw new IncompleteException(editor.applied, editor.unknown, e);
        }
        if (editor.outrun == null || !(e instanceof RecantException lost && lost.code().raced()) || !retry.await(0)) {
          throw e;
        }
      } catch (Error e) {
        throw IncompleteException.noteOn(e, editor.applied, editor.unknown);
      }
    }
  }

  /** Replaces a record that the edit has read, or creates one. It returns the version. */
  public String put(String key, Object value) {
    return save(Write.put(key, value));
  }

  /** Applies a merge patch to a record that the edit has read. */
  public String patch(String key, Object patch) {
    return save(Write.patch(key, patch));
  }

  /** Deletes a record that the edit has read. */
  public String delete(String key) {
    return save(Write.delete(key));
  }

  private String save(Write write) {
    checkMaySave();
    refuseIfMarked();
    client.refuseIntentOnSeveral(applied.size() + unknown.size() + 1);
    String key = write.key();
    View.State state = view.state(key);
    boolean puts = "put".equals(write.op());
    if (!puts && state.assumed) {
      throw RecantException.about(key, Code.INVALID, "must be read at present before the edit patches or deletes it");
    }
    refuseTwoStates(key);
    if (!puts && state.version == null) {
      throw RecantException.about(key, Code.NOT_FOUND, "has no record");
    }
    Result result = client.send(List.of(view.declareAll(write.ifVersion(state.version).item(client.mapper)))).get(0);
    RecantException error = result.error();
    if (error != null && error.code() == Code.OUTCOME_UNKNOWN) {
      unknown.put(key, error);
    } else if (error != null && error.code().raced()) {
      view.addRead(key, error.version()); // the function has learned of it, and may build on that
      outrun = state.assumed ? outrun : key;
    }
    String version = result.orThrow();
    view.keys.put(key, new View.State(version, !"delete".equals(write.op()), state));
    applied.put(key, version);
    return version;
  }

  @Override
  StoredRecord show(StoredRecord row, String moment, Predicate<StoredRecord> holds) {
    View.State state = view.keys.get(row.key());
    if (state == null || !state.saved() || state.version.compareTo(row.version()) <= 0) {
      return super.show(row, moment, holds);
    }
    StoredRecord record = client.get(row.key()); // the edit has saved it since the list began
    view.addRead(record.key(), record.version());
    return holds.test(record) ? view.addRecord(record) : null;
  }
}

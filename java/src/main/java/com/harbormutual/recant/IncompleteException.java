package com.harbormutual.recant;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * An edit failed after a save, or a job could not edit all its keys. Do only the rest.
 * The code is {@link Code#PARTLY_APPLIED} if anything was saved. An {@link Error} has this among its suppressed exceptions.
 */
public final class IncompleteException extends RecantException {
  private static final long serialVersionUID = 1;

  private final LinkedHashMap<String, String> saves;
  private final LinkedHashMap<String, RuntimeException> failures;

  IncompleteException(Map<String, String> saves, Map<String, RuntimeException> failures, RuntimeException cause) {
    super(codeOf(saves, failures, cause), "records saved: " + saves.size() + "; the rest stopped at " + cause, cause);
    this.saves = new LinkedHashMap<>(saves);
    this.failures = new LinkedHashMap<>(failures);
  }

  /** Adds what was saved to an Error, which must go on as it is. */
  static Error noteOn(Error error, Map<String, String> saves, Map<String, RuntimeException> failures) {
    if (!saves.isEmpty() || !failures.isEmpty()) {
      error.addSuppressed(new IncompleteException(saves, failures, new IllegalStateException(error.toString())));
    }
    return error;
  }

  private static Code codeOf(Map<String, String> saves, Map<String, RuntimeException> failures, RuntimeException cause) {
    if (!saves.isEmpty()) {
      return Code.PARTLY_APPLIED;
    }
    if (failures.values().stream().anyMatch(e -> e instanceof RecantException known && known.code() == Code.OUTCOME_UNKNOWN)) {
      return Code.OUTCOME_UNKNOWN;
    }
    return cause instanceof RecantException known ? known.code() : Code.INVALID;
  }

  /** Returns the last version that was saved of each key. */
  public Map<String, String> saves() {
    return Collections.unmodifiableMap(saves);
  }

  /** Returns why each of a job's other keys failed. For an edit, it has the saves whose outcome is unknown. */
  public Map<String, RuntimeException> failures() {
    return Collections.unmodifiableMap(failures);
  }
}

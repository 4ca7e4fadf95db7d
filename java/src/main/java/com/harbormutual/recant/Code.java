package com.harbormutual.recant;

import java.util.Arrays;
import java.util.Locale;

/** Why a call failed: the API's codes, and {@link #PARTLY_APPLIED}. */
public enum Code {
  INVALID, UNAUTHENTICATED, FORBIDDEN, ACTOR_SUSPENDED, NOT_FOUND, EXISTS, UNCHANGED, VERSION_MISMATCH, GUARD_VIOLATED, MARKED,
  TOO_LARGE, OVERLOADED, UNAVAILABLE,
  /** The write may have been applied, or may yet be. */
  OUTCOME_UNKNOWN,
  /** Some saves of an edit or a job were applied. Running all of it again would repeat them. */
  PARTLY_APPLIED;

  /** Returns null for a name that no node gives. */
  static Code named(String name) {
    return Arrays.stream(values()).filter(code -> code != PARTLY_APPLIED && code.toString().equals(name)).findAny().orElse(null);
  }

  /** Tells whether the same request may succeed later. */
  boolean passes() {
    return this == OVERLOADED || unanswered();
  }

  /** Tells whether another node is worth a try. */
  boolean unanswered() {
    return this == UNAVAILABLE || this == OUTCOME_UNKNOWN;
  }

  boolean raced() {
    return this == VERSION_MISMATCH || this == EXISTS;
  }

  /** Returns the name as the API spells it. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

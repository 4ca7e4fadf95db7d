package com.harbormutual.recant;

/** What came of one write of a batch: its version, or else its error. */
public record Result(String version, RecantException error) {
  /** Returns the version, or throws the error. */
  public String orThrow() {
    if (error != null) {
      throw error;
    }
    return version;
  }
}

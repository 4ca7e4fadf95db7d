package com.harbormutual.recant;

import com.fasterxml.jackson.databind.JsonNode;

/** A call that failed. Only after {@link Code#OUTCOME_UNKNOWN} or {@link Code#PARTLY_APPLIED} may a write have been applied. */
public class RecantException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Code code;
  private final String reason;
  private String key;
  private String version;
  private String guard;
  private String requestId;
  private long retryAfterMillis;

  RecantException(Code code, String reason) {
    this(code, reason, null);
  }

  RecantException(Code code, String reason, Throwable cause) {
    super(cause);
    this.code = code;
    this.reason = reason;
    if (cause instanceof RecantException earlier) {
      requestId = earlier.requestId;
    }
  }

  /** Takes the "error" of a reply, or of one of its items. */
  static RecantException of(JsonNode error, String requestId) {
    Code code = Code.named(error.path("code").asText());
    var made = new RecantException(code == null ? Code.OUTCOME_UNKNOWN : code, error.path("message").asText());
    made.key = error.path("key").textValue();
    made.version = error.path("version").textValue();
    made.guard = error.path("guard").textValue();
    made.retryAfterMillis = error.path("retry_after_ms").asLong();
    made.requestId = requestId;
    return made;
  }

  static RecantException about(String key, Code code, String what) {
    var made = new RecantException(code, '"' + key + "\" " + what);
    made.key = key;
    return made;
  }

  /** Returns what this failure means when an earlier attempt may have been applied. */
  RecantException afterDoubt() {
    // A node looks for a repeat before it tests a condition, a guard or a mark, so only those refusals rule that out.
    if (code.raced() || code == Code.GUARD_VIOLATED || code == Code.MARKED || code == Code.OUTCOME_UNKNOWN) {
      return this;
    }
    return new RecantException(Code.OUTCOME_UNKNOWN, "an attempt may have been applied, and a later one failed with " + code + ": " + reason, this);
  }

  /** Returns what this failure means for a call that changes nothing. */
  RecantException ofRead() {
    return code == Code.OUTCOME_UNKNOWN ? new RecantException(Code.UNAVAILABLE, reason, this) : this;
  }

  long retryAfterMillis() {
    return retryAfterMillis;
  }

  public Code code() {
    return code;
  }

  /** Returns the key whose write or check a transaction was refused for, or null. */
  public String key() {
    return key;
  }

  /** Returns the version that a failed condition found, or null. */
  public String version() {
    return version;
  }

  /** Returns the name of the guard that refused the write, or null. */
  public String guard() {
    return guard;
  }

  /** Returns the ID by which the nodes know the last attempt, or null if none answered it. */
  public String requestId() {
    return requestId;
  }

  @Override
  public String getMessage() {
    return code + ": " + reason + (requestId == null ? "" : " (request " + requestId + ")");
  }
}

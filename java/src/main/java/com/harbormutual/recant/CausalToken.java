package com.harbormutual.recant;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The highest version that a client has seen. Versions sort as text. */
final class CausalToken {
  static final Pattern VERSION = Pattern.compile("[0-9a-f]{16}");
  private static final int MOST_OBSERVED = 1024;

  private String replied = "";
  // An observed token may be anything, so each is kept apart until a reply passes it, and a bad one is dropped alone.
  private final TreeSet<String> observed = new TreeSet<>();

  synchronized String get() {
    return observed.isEmpty() ? replied : observed.last();
  }

  synchronized void observe(String version) {
    if (!version.isEmpty() && !VERSION.matcher(version).matches()) {
      throw new RecantException(Code.INVALID, "a causal token is 16 hexadecimal digits");
    }
    if (version.compareTo(replied) > 0 && observed.add(version) && observed.size() > MOST_OBSERVED) {
      observed.pollFirst();
    }
  }

  synchronized void note(String sent, String reply, JsonNode error) {
    String message = error.path("message").asText();
    // Even a node's own token can be refused, after a restore or once clocks that ran ahead are put right.
    if ("invalid".equals(error.path("code").asText()) && (message.startsWith("the causal token") || message.startsWith("Recant-After"))) {
      observed.tailSet(sent).clear();
      replied = replied.compareTo(sent) >= 0 ? "" : replied;
    }
    replied = reply.compareTo(replied) > 0 ? reply : replied;
    observed.headSet(replied, true).clear();
  }
}

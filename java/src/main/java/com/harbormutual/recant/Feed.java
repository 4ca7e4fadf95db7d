package com.harbormutual.recant;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/** Every matching change once, causes before effects. It is for one thread. */
public final class Feed {
  private static final int WAIT_MILLIS = 2000;

  /**
   * Changes, perhaps none.
   *
   * @param cursor resumes the feed. Save it once the page is handled
   * @param gaps spans from which a recovery may have lost changes. Only a page that has some can repeat a change
   */
  public record Page(List<Change> changes, String cursor, List<JsonNode> gaps) {}

  private final Transport transport;
  private final ObjectNode request;
  private Page first;

  Feed(Transport transport, ObjectNode request) {
    this.transport = transport;
    this.request = request.deepCopy();
    if (request.has("from_now")) { // The call that fixes the start does not wait, as a retry of it would start later.
      first = fetch();
    }
    this.request.put("wait_ms", WAIT_MILLIS);
  }

  /** Returns the next page, after waiting up to 2 s for a change. If it fails, call it again: nothing is skipped. */
  public Page poll() {
    Page page = first == null ? fetch() : first;
    first = null;
    return page;
  }

  private Page fetch() {
    JsonNode reply = transport.read("/v1/audit/feed", request);
    request.set("cursor", reply.get("cursor"));
    return new Page(Json.list(reply.get("changes"), Change::new), reply.get("cursor").textValue(), Json.list(reply.path("gaps"), gap -> gap));
  }
}

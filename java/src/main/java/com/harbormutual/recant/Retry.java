package com.harbormutual.recant;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Pauses that grow, until a deadline. */
final class Retry {
  /** Half the time for which a node remembers an idempotency key. */
  static final Duration LONGEST = Duration.ofMinutes(5);
  private static final long MOST_LATENESS_MILLIS = 60_000;
  private static final long LONGEST_PAUSE_MILLIS = 250;

  private final long deadline;
  private final long wallDeadline; // that clock goes on while the machine is suspended
  private long pause = 5;

  Retry(Duration time) {
    deadline = now() + time.toMillis();
    wallDeadline = System.currentTimeMillis() + time.toMillis();
  }

  private static long now() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Sleeps until the next attempt, or returns false if there is to be none. */
  boolean await(long leastMillis) {
    long millis = Math.max(leastMillis, pause / 2 + ThreadLocalRandom.current().nextLong(pause));
    pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS);
    if (millis > deadline - now()) {
      return false;
    }
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
    return Math.max(now() - deadline, System.currentTimeMillis() - wallDeadline) < MOST_LATENESS_MILLIS;
  }
}

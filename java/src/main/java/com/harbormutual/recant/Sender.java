package com.harbormutual.recant;

import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Flow;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.Future;
import java.util.concurrent.SubmissionPublisher;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLHandshakeException;

/**
 * Sends one request, whose body it is. The JDK can be set to repeat a request, and then tells only how the last try went.
 * So it is given the body only once. It needs the body's length for the headers, so nothing has been sent until it has asked for that.
 */
final class Sender implements HttpRequest.BodyPublisher {
  private static final ExecutorService WAITERS = Executors.newCachedThreadPool(work -> {
    var thread = new Thread(work, "recant-request");
    thread.setDaemon(true);
    return thread;
  });

  private final HttpRequest.BodyPublisher body;
  private final AtomicBoolean given = new AtomicBoolean();
  private volatile boolean begun;

  Sender(byte[] data) {
    body = HttpRequest.BodyPublishers.ofByteArray(data);
  }

  @Override
  public long contentLength() {
    begun = true;
    return body.contentLength();
  }

  @Override
  public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
    if (!given.getAndSet(true) || body.contentLength() == 0) {
      body.subscribe(subscriber);
      return;
    }
    var spent = new SubmissionPublisher<ByteBuffer>(Runnable::run, 1);
    spent.closeExceptionally(new IOException("the connection closed after the request had been sent"));
    spent.subscribe(subscriber);
  }

  HttpResponse<byte[]> send(HttpClient http, HttpRequest.Builder builder, String method) {
    HttpRequest request = builder.method(method, this).build();
    HttpResponse.BodyHandler<byte[]> timed = info -> new TimedBody(request.timeout().orElseThrow());
    String host = request.uri().getAuthority();
    try {
      return Thread.currentThread() instanceof ForkJoinWorkerThread ? elsewhere(() -> http.send(request, timed)) : http.send(request, timed);
    } catch (IOException | IllegalArgumentException e) { // the latter for a malformed header in the reply
      if (!begun && (e instanceof ConnectException || e instanceof HttpConnectTimeoutException || e instanceof SSLHandshakeException)) {
        throw new RecantException(Code.UNAVAILABLE, host + ": " + e, e);
      }
      throw new RecantException(Code.OUTCOME_UNKNOWN, host + " gave no reply: " + e, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new RecantException(Code.OUTCOME_UNKNOWN, "the thread was interrupted", e);
    }
  }

  /** While HttpClient waits on a thread of the common pool, that runs its other tasks on the same stack, and so inside the caller's edit. */
  private static <T> T elsewhere(Callable<T> call) throws IOException, InterruptedException {
    Future<T> result = WAITERS.submit(call);
    try {
      return result.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    } finally {
      result.cancel(true);
    }
  }
}

package com.harbormutual.recant;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The settings of a client. */
public final class Builder {
  private static final Pattern LOOPBACK = Pattern.compile("localhost|127(\\.\\d{1,3}){3}|\\[::1]");
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  private final List<String> urls;
  private final Supplier<String> token;
  private final HttpClient.Builder http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
  private Mapper mapper = Mapper.PLAIN;
  private Duration retryFor = Duration.ofSeconds(30);
  private Duration timeout = Duration.ofSeconds(10);
  private Consumer<JsonNode> onGap = gap -> System.getLogger(Recant.class.getName())
      .log(System.Logger.Level.WARNING, "a reply overlaps a span from which a recovery may have lost changes: {0}", gap);

  Builder(String urls, Supplier<String> token) {
    this.urls = Arrays.stream(urls.split(",", -1)).map(String::strip).map(Builder::checked).toList();
    this.token = Objects.requireNonNull(token, "token");
  }

  private static String checked(String url) {
    URI uri = URI.create(url);
    if (!url.matches("https?://[^?#@]+") || uri.getHost() == null) {
      throw new IllegalArgumentException("give URLs such as https://host:7400 or https://gateway/recant");
    }
    if ("http".equals(uri.getScheme()) && !LOOPBACK.matcher(uri.getHost()).matches()) {
      throw new IllegalArgumentException(url + " would get the token in the clear; beyond loopback, nodes serve https");
    }
    return url.replaceFirst("/+$", "");
  }

  /** Trusts the certificates in a PEM file, such as the cluster's ca.pem, in place of the JVM's. */
  public Builder ca(Path pem) {
    try (InputStream in = Files.newInputStream(pem)) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (Certificate certificate : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
        trusted.setCertificateEntry(Integer.toString(trusted.size()), certificate);
      }
      if (trusted.size() == 0) {
        throw new IOException("it is empty");
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return tls(context);
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException("no certificates can be read from " + pem + ": " + e, e);
    }
  }

  public Builder tls(SSLContext context) {
    http.sslContext(context);
    return this;
  }

  /**
   * Converts your classes to and from values with a copy of this mapper, as for java.time. The copy keeps numbers exact.
   * Trees are saved as they are, and a map or a list outside your classes keeps all its members, nulls included.
   */
  public Builder mapper(ObjectMapper own) {
    mapper = new Mapper(own);
    return this;
  }

  /** Sets how long a call is sent again, or a function run again: 30 s unless set, and at most 5 minutes. */
  public Builder retryFor(Duration time) {
    if (time.isNegative() || time.compareTo(Retry.LONGEST) > 0) {
      throw new IllegalArgumentException("retryFor is from 0 to 5 minutes");
    }
    retryFor = time;
    return this;
  }

  /** Sets how long an attempt waits for its reply to begin, and then to end: 10 s unless set. */
  public Builder timeout(Duration time) {
    if (time.toMillis() <= 0) {
      throw new IllegalArgumentException("the timeout must be positive");
    }
    timeout = time;
    return this;
  }

  /** Hears of each gap that a reply overlaps, in place of a warning in the log. */
  public Builder onGap(Consumer<JsonNode> listener) {
    onGap = Objects.requireNonNull(listener, "listener");
    return this;
  }

  public Recant build() {
    return new Recant(new Transport(urls, token, http.build(), retryFor, timeout, onGap), mapper, Json.object());
  }
}

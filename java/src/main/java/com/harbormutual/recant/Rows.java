package com.harbormutual.recant;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** A list that is fetched a page at a time. Each loop over it starts afresh, and takes its snapshot at its first step. */
public final class Rows<T> implements Iterable<T> {
  static final int PAGE = 1000;

  private final Supplier<Supplier<T>> start;

  /** Each source gives one row after another, and then null. */
  Rows(Supplier<Supplier<T>> start) {
    this.start = start;
  }

  /** Returns a source of the rows of all pages. A short or empty page is not the last, unless it has no cursor. */
  static <P, T> Supplier<T> paged(Function<String, P> fetch, Function<P, List<T>> rowsOf, Function<P, String> cursorOf) {
    return new Supplier<>() {
      private P page;
      private Iterator<T> rows = Collections.emptyIterator();

      @Override
      public T get() {
        while (!rows.hasNext() && (page == null || cursorOf.apply(page) != null)) {
          page = fetch.apply(page == null ? null : cursorOf.apply(page));
          rows = rowsOf.apply(page).iterator();
        }
        return rows.hasNext() ? rows.next() : null;
      }
    };
  }

  @Override
  public Iterator<T> iterator() {
    Supplier<T> source = start.get();
    return new Iterator<>() {
      private T next;

      @Override
      public boolean hasNext() {
        next = next == null ? source.get() : next;
        return next != null;
      }

      @Override
      public T next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        T row = next;
        next = null;
        return row;
      }
    };
  }

  public Stream<T> stream() {
    return StreamSupport.stream(Spliterators.spliteratorUnknownSize(iterator(), Spliterator.ORDERED), false);
  }
}

package dev.keel.protocol.codec;

import dev.keel.common.Bytes;
import dev.keel.protocol.Tag;

/**
 * The encoding of a record, or of a sealed interface of records. Any thread may use it.
 *
 * <p>A component may be a boolean, int, long, String, enum, {@link Bytes}, {@code long[]}, List,
 * Map, SequencedMap, record or sealed interface, and may be {@code @Nullable}. A record whose only
 * component is named {@code value} is, as a component or element, written as that value. A map's
 * key must be {@link Comparable}, or keys with one hash code take quadratic time to decode.
 *
 * <p>Components are numbered by position, and constants and the variants of a sealed interface by
 * their {@link Tag}. So anything may be renamed, and a component may be added at the end. An old
 * reader skips a new component. A new reader takes a missing one as null if it may be, and
 * otherwise as zero, false or empty; a missing record has no such default, so add one as
 * {@code @Nullable}. The build pins the schema of every shipped codec, in {@code formats/}.
 */
public final class Codec<T> {
  private static final ClassValue<Codec<?>> CODECS =
      new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
          return new Codec<>(type);
        }
      };

  private static final ThreadLocal<WireOutput> OUTPUT = ThreadLocal.withInitial(WireOutput::new);

  private final Class<T> type;
  private final MessageShape shape;

  private Codec(Class<T> type) {
    this.type = type;
    this.shape = Shapes.message(type);
  }

  @SuppressWarnings("unchecked") // Each codec is cached under its own type.
  public static <T> Codec<T> of(Class<T> type) {
    return (Codec<T>) CODECS.get(type);
  }

  public Bytes encode(T value) {
    WireOutput out = OUTPUT.get();
    Bytes encoded = Bytes.wrap(encode(value, out).toArray());
    out.clear();
    return encoded;
  }

  /** Copies nothing out: the result lies in {@code out}, and is good until that is used again. */
  public Bytes encode(T value, WireOutput out) {
    out.clear();
    shape.writeFields(out, value);
    return out.written();
  }

  /**
   * Any {@link Bytes} in the result are slices of {@code bytes}, and so keep all of it in memory.
   *
   * @throws MalformedException whatever is wrong with the bytes
   */
  public T decode(Bytes bytes) {
    return decode(new WireInput(bytes));
  }

  /** The same, within the input's limit on memory, under which short slices are copied. */
  public T decode(WireInput in) {
    return type.cast(shape.readFields(in));
  }

  /** Which record {@link #decode} would give, for a good deal less work. It checks nothing else. */
  public Class<?> kindOf(Bytes bytes) {
    return shape instanceof OneOfShape oneOf ? oneOf.kindOf(new WireInput(bytes)) : type;
  }

  /**
   * The layout of this type and of all that it contains. Records are examined when first used, so
   * this is also how to learn early that a component's type has no encoding.
   */
  public String schema() {
    return Schema.of(shape);
  }
}

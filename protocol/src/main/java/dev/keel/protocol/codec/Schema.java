package dev.keel.protocol.codec;

import java.util.ArrayList;
import java.util.List;

/** Prints the layout of a message and of every message that it can contain, once each. */
final class Schema {
  private final List<MessageShape> mentioned = new ArrayList<>();

  private Schema() {}

  static String of(MessageShape root) {
    Schema schema = new Schema();
    schema.mention(root);
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < schema.mentioned.size(); i++) {
      text.append(schema.mentioned.get(i).define(schema));
    }
    return text.toString();
  }

  void mention(MessageShape message) {
    if (!mentioned.contains(message)) {
      mentioned.add(message);
    }
  }
}

package dev.keel.lab.formats;

import org.junit.jupiter.api.Test;

class SchemaPinTest {
  @Test
  void everyCodecHasThePinnedSchema() throws Exception {
    var file = PinnedFile.named("schema.txt");
    String pinned = file.read();
    String current = ShippedSchema.current();

    file.check(current, () -> SchemaComparison.of(pinned, current));
  }
}

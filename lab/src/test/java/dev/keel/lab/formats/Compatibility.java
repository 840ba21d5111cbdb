package dev.keel.lab.formats;

/** How a format differs from the pinned one, from the mildest change to the worst. */
enum Compatibility {
  RENAMED_ONLY("Only names have changed, and the bytes are the same."),
  COMPATIBLE(
      "The change is compatible: this build reads all that the pinned format wrote. An older build skips a new field, but refuses a new variant or constant."),
  INCOMPATIBLE("The change is INCOMPATIBLE: existing disks, cursors or peers may be misread.");

  final String explanation;

  Compatibility(String explanation) {
    this.explanation = explanation;
  }
}

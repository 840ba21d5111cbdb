package dev.keel.lab.formats;

import java.util.List;

/** What has changed in a format, with a line for each finding. */
record FormatChange(Compatibility compatibility, List<String> findings) {}

#!/usr/bin/python3
"""Holds coverage.md against the list of promises, and against the tests that there are."""

import re
import unittest
from pathlib import Path

CHECKS = Path(__file__).resolve().parent
COVERAGE = (CHECKS / "coverage.md").read_text()
PROMISES = (CHECKS / "promises.md").read_text()


class CoverageTest(unittest.TestCase):
    def test_every_row_with_a_dash_is_there(self):
        dashes = re.findall(r"^\| (\w+) \|.*\| -( \(.*\))? \|$", PROMISES, re.M)
        self.assertEqual([row for row, _ in dashes if f"\n| {row} |" not in COVERAGE], [])

    def test_every_test_that_is_named_exists(self):
        files = list(CHECKS.parent.glob("*/src/test/**/*.java"))
        self.assertEqual([f"{name}.{method}" for name, method in re.findall(r"`(\w+(?:Test|IT))\.(\w+)`", COVERAGE + PROMISES)
                          if not any(file.stem == name and f"void {method}(" in file.read_text() for file in files)], [])


if __name__ == "__main__":
    unittest.main()

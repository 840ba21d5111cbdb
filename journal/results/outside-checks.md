# Runs of the independent checks

Every run of [the two tools](../../checks/README.md), in the order run, with none discarded. Append to the table.

| Commit | Tool and options | Seed | Faults | Counts | Breaches |
|---|---|---|---|---|---|

# Producers beyond the table

Since [bug 36](bugs/36-producer-tables-multiply.md) a topic has one table, and not one for each range.

## The problem

A range's table of producers must fit in one message, so it held 50,000 and dropped the longest silent. A resend from one of those was
stored again, and nobody was told.

## Options

**Never forget within a day, and refuse newcomers.** Simple, but every run of `keel produce` is a new producer, and a busy range would
turn such scripts away for a day.

**Refuse every resend from an unknown producer, once anything has been forgotten.** A range that has overflowed once would then fail
each new producer's first record at every failover.

**Chosen for nameless producers (c1ae8f3): say how far back the table is whole.** The table keeps the number of the latest segment in
which a forgotten producer wrote, and a resend carries the number of the first segment that may have stored it. Only if that is not later is it
failed, as unknown. No clock is involved.

That cannot work for a name: its next holder does not know whether it is resending. So **names get the first option**, with 50,000 places of
their own, and a merge that would overflow them is refused.

Silence used to be counted by the stamps of records. A range full of names that refuses all its traffic would then never have aged, so it is
now counted by the sealer's clock, still at most an hour a seal, and such a range is rolled hourly.

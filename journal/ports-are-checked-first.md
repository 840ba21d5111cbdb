# `broker` and `dev` check their ports before they do anything

**The problem** was found by reading, not by a failure. A broker writes its id into a new directory before it listens, and
the default id is its address. So a start on a port in use would leave a directory that refuses the obvious next attempt, on
another port. For `dev` it is worse: if its ports overlap another cluster's, the brokers that do start have strangers for seeds
and may join them, and the checks for a serving cluster would be answered by the strangers.

**Options.** Undoing the identity after a failed start means deleting files in a data directory, which Keel should never do on
a guess. Listening before recovery would accept connections that nothing can serve. Binding each port and closing it again,
before any file is written, needs neither.

**The choice** is the last. Another process can still take a port between the check and the real bind. The broker then fails
with a plain sentence, and its directory keeps the id. For that case `dev` forms no cluster until each of its own processes has
logged that it listens, since an answer on a port does not say whose it is.

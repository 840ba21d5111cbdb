# Typed and saved input

## The problem

At 9e5c7478, ordinary input was misread with no error:

| Input | Result |
|---|---|
| `data=keel-data  # the SSD`, `data="keel-data"`, `data=~/keel-data`, `data=` | The broker started on a new, empty directory |
| A file from Windows, given to `keel produce` | The byte order mark joined the first key, and each value ended in CR. Two lines of UTF-16 became three garbled records |
| `KEEL_GRPC=a:1,b:2`, exported for a client | A broker took it for `--grpc`, with the host `a:1,b` |

And `--from` refused a record's own `timestamp`, and times such as `2020-01-04T15:00Z`. Every test had used clean input.

## The decision

Text with one meaning is read. Anything else is refused, with its cause and the variable or line that it came from.
Each kind has one reader: `SavedText`, `Setting`, `ConfigFile`, `TypedPath`, `Address`, `TimeSpellings` and `HumanUnit`.
The options below were weighed, not built, and nothing here was timed.

| Option | Why not |
|---|---|
| Keep `java.util.Properties`, and clean its values | It has dropped backslashes and repeated keys by then, and has no line numbers |
| TOML or YAML | `listen=alpha:7400` is a setting in neither, so every file would break |
| Detect UTF-16 and code pages | A wrong guess stores wrong records for good. A refusal costs one `iconv` |
| Let `produce` drop CRs, and pass other bytes | A program that pipes binary values would lose a last byte now and then. With strict UTF-8 it soon fails, and is told of `--input raw` |
| Drop a scheme, or supply a missing port | A broker has four ports, and `http://alpha:7401` names the wrong one |
| Take ten digits for seconds | Keel prints milliseconds everywhere, and the Python and Node.js clients refuse seconds too |
| Rename the clients' `KEEL_GRPC` | There are more applications than brokers, and a client without it falls back to the dev cluster |

No other variable has two meanings. `KEEL_TLS_CA` is read by brokers and clients, and is the same CA for both.

## Wrong guesses

- **Reading a line rightly can itself abandon a directory.** A broker that ran with a comment after `data=` has its records under the odd name. So a path is refused if a file has the very name that was written.
- A check of paths was thought to catch `data=${UNSET}/d`. But picocli expands a default value first, even if the variable is not set, so `${` is refused before it gets there.
- Milliseconds were first any 12 to 14 digits. That read `202701041500` as a day in 1976. Only 13 digits count.

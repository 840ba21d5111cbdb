"""The clauses of the design. Each has a mutant: a model without it, which must break."""

from enum import Enum


class Clause(Enum):
    SEAL_COUNTS_ADMITTED = "a seal counts only admitted tenures"
    WRITER_COUNTS_ADMITTED = "the writer counts only admitted tenures"
    CATCH_UP_FIRST = "catch up first"
    NO_ADMISSION_IN_A_SEAL = "no admission once a seal has begun"

    RULE = "the rule"
    NO_SHUTDOWN_MARKER = "no trust in a clean-shutdown marker"
    ADMISSION_BY_LOG = "admission through the log"
    ADMISSION_COMMITTED = "the admission must be committed"
    LOG_NAMES_TENURE = "the log must name the tenure"
    TENURES_RISE = "a log never goes back to an earlier tenure"

    RULE_FOR_OLD_VOTERS = "the rule holds for a joint configuration's old voters"
    RULE_FOR_NEW_VOTERS = "the rule holds for a joint configuration's new voters"
    ONE_CHANGE_AT_A_TIME = "voters change one committed step at a time"
    OWN_TERM_FIRST = "a leader commits in its own term before it changes voters"
    INCARNATIONS = "a replica that has deleted its log never answers again"

    SNAPSHOT_TENURES = "a snapshot has the voters and tenures of its own index"

    SEED_TENURES = "a child's seed has the tenures of the split's entry"
    SEED_ONCE = "a replica that has the child's log keeps it"

    READ_COUNTS_ADMITTED = "a read round counts only admitted tenures"
    READ_ASKS_AFRESH = "a read round counts only its own answers"

    EMPTY_JUMPS = "an election that needs an empty disk jumps the term"
    EMPTY_NEEDS_ELECTION = "a leader counts an empty disk only if its election did"
    EMPTY_MINORITY = "a majority really answers"
    EMPTY_NOT_REMOVED = "a removed replica never counts as empty"

#!/usr/bin/env python3
"""Usage: verify_proof.py PROOF.json...

Verifies proofs by the rules of docs/internals/proof-format.md, independently of Isoproof's code. Requires Python 3.10.
Exits with 0 if every proof holds, and with 1 otherwise."""

import hashlib
import json
import sys
from collections import defaultdict
from math import inf
from operator import attrgetter
from pathlib import Path
from types import SimpleNamespace

CYCLE_CLASSES = ["G0", "G1c", "G-single", "G-nonadjacent", "G2"]
ITEM_KINDS = {"rwp": "rw", "snapshot-wwp": "snapshot-ww"}
DIRECT_TYPES = {"aborted-read": "G1a", "intermediate-read": "G1b"}
DIRECT_TYPES |= dict.fromkeys(["conflicting-appends", "reordered-appends", "reordered-committed-appends"], "incompatible-order")
MAX_FILE_BYTES = 512 << 20

# A schema is a type, a range, a literal, a tuple of alternatives, a list of one element schema, or a dict of fields.
INT, LONG = range(-(2**31), 2**31), range(-(2**63), 2**63)
READ, ENDS, TEXT_OR_NULL = {"transaction": LONG, "operation": INT}, {"from": LONG, "to": LONG}, (str, None)
WRITE_EDGE = {**ENDS, "key": str, "fromElement": str, "toElement": str}
EDGE = (
    {"kind": ("wr", "rw", "rwp"), **ENDS, "key": str, "element": str, "operation": INT},
    {"kind": "ww", **WRITE_EDGE, "witness": READ},
    {"kind": ("snapshot-ww", "snapshot-wwp"), **WRITE_EDGE, "operation": INT},
    {"kind": ("process", "realtime"), **ENDS},
)
WRITER_CLAIM = {"read": READ, "writer": LONG, "element": str}
CLAIM = (
    {"kind": "cycle", "edges": [EDGE]},
    {"kind": "cycle", "edges": [EDGE], "conflictingReads": [READ]},
    {"kind": "internal", "read": READ},
    {"kind": ("missed-own-append", "future-read", "duplicate-elements", "garbage-read"), "read": READ, "element": str},
    {"kind": ("incompatible-order", "lost-update"), "read": READ, "otherRead": READ},
    {"kind": ("aborted-read", "lost-write"), **WRITER_CLAIM},
    {"kind": "intermediate-read", **WRITER_CLAIM, "laterElement": str},
    {"kind": ("reordered-appends", "reordered-committed-appends"), **WRITER_CLAIM, "earlierElement": str},
    {"kind": "conflicting-appends", **WRITER_CLAIM, "otherRead": READ, "otherWriter": LONG, "otherElement": str},
    {"kind": "dirty-update", **WRITER_CLAIM, "failedWriter": LONG, "failedElement": str},
)
READ_OPERATION = {"kind": "read", "key": str, "elements": ([str], None)}
QUERY_OPERATION = {**READ_OPERATION, "query": ("key-range", "secondary-index")}
OPERATION = ({"kind": "append", "key": str, "element": str}, READ_OPERATION, QUERY_OPERATION)
TRANSACTION = {
    "rank": LONG,
    "process": (LONG, str),
    **dict.fromkeys(["node", "error", "databaseTransactionId"], TEXT_OR_NULL),
    "id": str,
    "outcome": ("ok", "fail", "indeterminate"),
    "sweep": bool,
    "operations": [OPERATION],
    "timing": {"stream": INT, **dict.fromkeys(["startStamp", "endStamp", "wallStartMicros", "latencyMicros"], LONG)},
}
SAMPLE = {"stream": INT, "recorder": INT, **dict.fromkeys(["incarnation", "sendStamp", "reading", "receiveStamp"], LONG)}
EVIDENCE = ({"kind": "line-order"}, {"kind": "skew-bound", "bound": LONG}, {"kind": "message-chain", "samples": [SAMPLE]})
PROOF = {
    "format": "isoproof-proof",
    "version": range(1, 2),
    "type": str,
    "claim": CLAIM,
    "transactions": [TRANSACTION],
    "commitWitnesses": [{"transaction": LONG, "element": str, "read": READ}],
    "clockWitnesses": [{**ENDS, "evidence": EVIDENCE}],
    "digest": str,
}


def matches_schema(value, schema):
    match schema:
        case type():
            return type(value) is schema
        case range():
            return type(value) is int and value in schema
        case tuple():
            return any(matches_schema(value, alternative) for alternative in schema)
        case list():
            return type(value) is list and all(matches_schema(element, schema[0]) for element in value)
        case dict():
            has_fields = type(value) is dict and value.keys() == schema.keys()
            return has_fields and all(matches_schema(value[name], field) for name, field in schema.items())
    return value == schema


def require(condition, message):
    if not condition:
        raise ValueError(message)


def build_dict(pairs, key_name="field"):
    require(len(dict(pairs)) == len(pairs), f"repeated {key_name}")
    return dict(pairs)


def occurs_before(first, second, values):
    return second in values and first in values[: values.index(second)]


def are_incompatible(read, other):
    return read.key == other.key and any(first != second for first, second in zip(read.elements, other.elements))


def is_missing_row(read):
    return hasattr(read, "query") and not read.elements


def index_operations(transaction):
    """Adds `appends`, each element's operation index by key, and `reads`, the reads that a rule may use, by index."""
    transaction.appends, transaction.reads = defaultdict(dict), {}
    for index, operation in enumerate(transaction.operations):
        if operation.kind == "append":
            transaction.appends[operation.key][operation.element] = index
        elif operation.elements is not None and transaction.outcome == "ok":
            operation.reader, operation.index, transaction.reads[index] = transaction, index, operation


def list_own_appends(read, start=0):
    """Returns the elements that the reader appends to the key, from operation index `start` up to `read`."""
    return [element for element, index in read.reader.appends[read.key].items() if start <= index < read.index]


def is_internally_consistent(read):
    earlier = [other for other in read.reader.reads.values() if other.key == read.key and other.index < read.index]
    if earlier:
        return read.elements == earlier[-1].elements + list_own_appends(read, earlier[-1].index)
    appends = list_own_appends(read)
    return not appends or read.elements[-len(appends) :] == appends


def has_process_order(source, target):
    return source.process == target.process and source.rank < target.rank and source.outcome == "ok"


def has_real_time_order(source, target, evidence):
    stream, stamp, holds = source.timing.stream, source.timing.endStamp, evidence.kind == "line-order"
    if evidence.kind == "skew-bound":
        stamp, holds = stamp + evidence.bound, evidence.bound >= 0
    elif evidence.kind == "message-chain":
        holds = len(evidence.samples) > 0
        for request, reply in zip(evidence.samples[0::2], evidence.samples[1::2], strict=True):
            holds &= request.stream == stream and stamp < request.sendStamp and request.reading < reply.reading
            holds &= request.recorder == reply.recorder and request.incarnation == reply.incarnation
            stream, stamp = reply.stream, reply.receiveStamp
    return holds and source.outcome == "ok" and stream == target.timing.stream and stamp < target.timing.startStamp


def derive_data_relations(members, witnesses, has_predicate_edges):
    """Yields the relations of steps 1 to 3 of the minimality rule.

    A relation is (kind, sources, targets), with a value for some indexes of `members` in each dict. It has an edge from
    each source to each other target of a greater value."""
    reads, lengths, appends = defaultdict(list), defaultdict(lambda: defaultdict(list)), defaultdict(dict)
    for read in witnesses:
        reads[read.key].append(read)
    for vertex, member in enumerate(members):
        for read in member.reads.values():
            reads[read.key].append(read)
            if has_predicate_edges or not is_missing_row(read):
                lengths[read.key][vertex].append(len(read.elements))
        for key, elements in member.appends.items():
            appends[key].update({vertex: elements} if elements else {})
    for key in appends.keys() & reads.keys():
        longest = max(reads[key], key=lambda read: len(read.elements))
        order = {element: index for index, element in enumerate(longest.elements)}
        if len(order) < len(longest.elements) or any(are_incompatible(read, longest) for read in reads[key]):
            continue
        indexes = {vertex: [order.get(element, inf) for element in elements] for vertex, elements in appends[key].items()}
        first, last = ({vertex: select(values) for vertex, values in indexes.items()} for select in (min, max))
        shortest = {vertex: min(values) - 1 for vertex, values in lengths[key].items()}
        yield "ww", first, last
        yield "wr", first, {vertex: max(values) for vertex, values in lengths[key].items()}
        yield "rw", shortest, last
        yield "snapshot-ww", {vertex: value for vertex, value in shortest.items() if vertex in indexes}, last


def derive_order_relations(kind, members, get_source, get_target):
    """Returns a relation for each group. Both functions return a transaction's (group, value)."""
    groups = defaultdict(lambda: ({}, {}))
    for vertex, member in enumerate(members):
        (source_group, source_value), (target_group, target_value) = get_source(member), get_target(member)
        groups[source_group][0][vertex] = source_value if member.outcome == "ok" else inf
        groups[target_group][1][vertex] = target_value
    return [(kind, sources, targets) for sources, targets in groups.values()]


def classify_cycle(kinds):
    """Returns the index in CYCLE_CLASSES of a cycle whose edges have `kinds`."""
    if kinds.count("rw") > 1:
        return 4 if ("rw", "rw") in zip(kinds, kinds[1:] + kinds[:1]) else 3
    return 2 if "rw" in kinds or "snapshot-ww" in kinds else int("wr" in kinds)


def index_relations(relations, cycle_class):
    """Returns each vertex's list of (is_rw, value, targets by descending value), for the kinds that the class allows."""
    successors = defaultdict(list)
    for kind, sources, targets in relations:
        if classify_cycle([kind]) <= cycle_class:
            descending = sorted(((value, vertex) for vertex, value in targets.items()), reverse=True)
            for vertex, value in sources.items():
                successors[vertex].append((kind == "rw", value, descending))
    return successors


def measure_shortest_cycle(successors, root, cycle_class):
    """Returns the length of a shortest closed walk of the class whose highest vertex is `root`, or infinity."""
    queue, visited, cursors, deferred = [(root, 0, False, False)], set(), defaultdict(int), {}
    for vertex, length, starts_with_rw, forbids_rw in queue:
        for is_rw, value, targets in successors[vertex]:
            if is_rw and forbids_rw:
                continue
            state = (starts_with_rw or is_rw and not length, is_rw and cycle_class < 4 or forbids_rw and cycle_class == 2)
            # Each state takes a relation's targets once, except those that this vertex cannot reach: itself, for one.
            cursor = (id(targets), state)
            candidates, deferred[cursor] = deferred.get(cursor, []), []
            while cursors[cursor] < len(targets) and targets[cursors[cursor]][0] > value:
                candidates.append(targets[cursors[cursor]])
                cursors[cursor] += 1
            for target_value, target in candidates:
                if target == vertex or target_value <= value:
                    deferred[cursor].append((target_value, target))
                elif target == root and not (cycle_class == 3 and all(state)):
                    return length + 1
                elif target < root and (target, state) not in visited:
                    visited.add((target, state))
                    queue.append((target, length + 1, *state))
    return inf


class Verifier:
    """Verifies the claim of one proof, and tracks the transactions and witnesses that the claim has not used."""

    def __init__(self, proof):
        pairs = [(("transaction", entry.rank), entry) for entry in proof.transactions]
        pairs += [(("commit witness", entry.transaction), entry) for entry in proof.commitWitnesses]
        pairs += [(("clock witness", vars(entry)["from"], entry.to), entry) for entry in proof.clockWitnesses]
        self.proof, self.entries, self.unused = proof, build_dict(pairs, "rank or witness"), set(dict(pairs))

    def get_entry(self, *name):
        require(name in self.entries, f"{name} is missing")
        self.unused.discard(name)
        return self.entries[name]

    def get_read(self, transaction, operation):
        reads = self.get_entry("transaction", transaction).reads
        require(operation in reads, f"operation {operation} of transaction {transaction} is not a committed read")
        return reads[operation]

    def get_commit_observer(self, writer):
        """Requires that `writer` is committed, and returns the ok transaction that shows it."""
        if writer.outcome == "ok":
            return writer
        witness = self.get_entry("commit witness", writer.rank)
        read = self.get_read(**vars(witness.read))
        is_observed = witness.element in read.elements and witness.element in writer.appends[read.key]
        require(writer.outcome == "indeterminate" and is_observed, f"transaction {writer.rank} is not committed")
        return read.reader

    def assumes_committed_reads(self):
        return not all(self.get_read(**vars(witness.read)).reader.sweep for witness in self.proof.commitWitnesses)

    def has_ended_before(self, source, target):
        return has_real_time_order(source, target, self.get_entry("clock witness", source.rank, target.rank).evidence)

    def is_valid_edge(self, edge, source, target):
        if edge.kind == "process":
            return has_process_order(source, target)
        if edge.kind == "realtime":
            return self.has_ended_before(source, target)
        kind, reader = ITEM_KINDS.get(edge.kind, edge.kind), target if edge.kind == "wr" else source
        read = self.get_read(**vars(edge.witness)) if edge.kind == "ww" else self.get_read(reader.rank, edge.operation)
        require(read.key == edge.key, f"the read of a {edge.kind} edge is of key {read.key}, not {edge.key}")
        earlier, later = (edge.element,) * 2 if kind in ("wr", "rw") else (edge.fromElement, edge.toElement)
        has_earlier, has_later = earlier in source.appends[edge.key], later in target.appends[edge.key]
        if edge.kind == "wr":
            return has_earlier and earlier in read.elements
        if edge.kind == "ww":
            is_ordered = earlier in read.elements and not occurs_before(later, earlier, read.elements)
            return has_earlier and has_later and is_ordered
        has_right_read = is_missing_row(read) == (edge.kind in ITEM_KINDS) and later not in read.elements
        return (has_earlier or kind == "rw") and has_later and has_right_read

    def derive_relations(self, members, claim, has_predicate_edges):
        """Yields the relations of steps 1 to 4 of the minimality rule."""
        witnesses = [edge.witness for edge in claim.edges if edge.kind == "ww"] + getattr(claim, "conflictingReads", [])
        reads = [self.get_read(**vars(witness)) for witness in witnesses]
        yield from derive_data_relations(members, reads, has_predicate_edges)
        if self.proof.type.endswith(("-process", "-realtime")):
            get_position = attrgetter("process", "rank")
            yield from derive_order_relations("process", members, get_position, get_position)
        evidences = [witness.evidence for witness in self.proof.clockWitnesses]
        bound = min((getattr(each, "bound", 0) for each in evidences if each.kind != "message-chain"), default=inf)
        yield from derive_order_relations(
            "realtime",
            members,
            lambda source: (source.timing.stream, source.timing.endStamp + bound),
            attrgetter("timing.stream", "timing.startStamp"),
        )
        for first, *_, last in (each.samples for each in evidences if each.kind == "message-chain"):
            yield from derive_order_relations(
                "realtime",
                members,
                lambda source: (source.timing.stream == first.stream and source.timing.endStamp < first.sendStamp, 0),
                lambda target: (True, target.timing.stream == last.stream and last.receiveStamp < target.timing.startStamp),
            )

    def verify_cycle(self, claim):
        members = [self.get_entry("transaction", vars(edge)["from"]) for edge in claim.edges]
        require(len({member.rank for member in members}) == len(members) >= 2, "edges do not form a simple cycle")
        for edge, source, target in zip(claim.edges, members, members[1:] + members[:1]):
            self.get_commit_observer(source)
            holds = edge.to == target.rank and self.is_valid_edge(edge, source, target)
            require(holds, f"{edge.kind} edge from {source.rank} to {edge.to} does not hold")
        kinds = [ITEM_KINDS.get(edge.kind, edge.kind) for edge in claim.edges]
        has_predicate_edges = any(edge.kind in ITEM_KINDS for edge in claim.edges)
        cycle_class = classify_cycle(kinds)
        successors = index_relations(self.derive_relations(members, claim, has_predicate_edges), cycle_class)
        for root, member in enumerate(members):
            length = measure_shortest_cycle(successors, root, cycle_class)
            require(length >= len(members), f"not minimal: transaction {member.rank} is in a cycle of {length} edges")
        suffix = "-realtime" if "realtime" in kinds else "-process" if "process" in kinds else ""
        item_suffix = "-item" if cycle_class >= 2 and not has_predicate_edges else ""
        return CYCLE_CLASSES[max(cycle_class, int(self.assumes_committed_reads()))] + item_suffix + suffix

    def is_valid_writer_claim(self, claim, read):
        writer, element, elements = self.get_entry("transaction", claim.writer), claim.element, read.elements
        appends = list(writer.appends[read.key])
        require(element in appends, f"writer {claim.writer} does not append {element} to key {read.key}")
        if claim.kind == "lost-write":
            is_ordered = self.has_ended_before(self.get_commit_observer(writer), read.reader)
            return is_ordered and read.reader.sweep is True and element not in elements and not is_missing_row(read)
        require(element in elements, f"the read of key {read.key} lacks {element}")
        if claim.kind == "intermediate-read":
            is_intermediate = occurs_before(element, claim.laterElement, appends) and claim.laterElement not in elements
            return is_intermediate and writer is not read.reader
        if claim.kind == "conflicting-appends":
            other_writer, other = self.get_entry("transaction", claim.otherWriter), self.get_read(**vars(claim.otherRead))
            self.get_commit_observer(writer)
            self.get_commit_observer(other_writer)
            has_other = claim.otherElement in other_writer.appends[read.key] and claim.otherElement in other.elements
            is_first = element != claim.otherElement and not occurs_before(claim.otherElement, element, elements)
            is_other_first = not occurs_before(element, claim.otherElement, other.elements)
            return other.key == read.key and has_other and is_first and is_other_first
        if claim.kind == "reordered-committed-appends":
            self.get_commit_observer(writer)
        if claim.kind in ("reordered-appends", "reordered-committed-appends"):
            pair = (claim.earlierElement, element)
            return occurs_before(*pair, appends) and not occurs_before(*pair, elements)
        if claim.kind == "dirty-update":
            failed = self.get_entry("transaction", claim.failedWriter)
            is_aborted = failed.outcome == "fail" and claim.failedElement in failed.appends[read.key]
            return is_aborted and writer.outcome != "fail" and occurs_before(claim.failedElement, element, elements)
        return claim.kind == "aborted-read" and writer.outcome == "fail"

    def is_valid_direct_claim(self, claim):
        read = self.get_read(**vars(claim.read))
        if claim.kind == "internal":
            return not is_internally_consistent(read)
        if claim.kind == "missed-own-append":
            return claim.element in list_own_appends(read) and claim.element not in read.elements
        if claim.kind == "future-read":
            return claim.element in read.elements and read.reader.appends[read.key].get(claim.element, -1) > read.index
        if claim.kind == "duplicate-elements":
            return read.elements.count(claim.element) > 1
        if claim.kind == "garbage-read":
            has_writer = any(claim.element in writer.appends[read.key] for writer in self.proof.transactions)
            return claim.element in read.elements and not has_writer
        if claim.kind == "incompatible-order":
            return are_incompatible(read, self.get_read(**vars(claim.otherRead)))
        if claim.kind == "lost-update":
            other = self.get_read(**vars(claim.otherRead))
            are_equal = other.reader is not read.reader and (other.key, other.elements) == (read.key, read.elements)
            are_updates = all(each.reader.appends[each.key] and not list_own_appends(each) for each in (read, other))
            return are_equal and are_updates and not is_missing_row(read) and not is_missing_row(other)
        return self.is_valid_writer_claim(claim, read)


def verify_proof(text):
    """Returns the statement that the JSON document `text` proves."""
    document = json.loads(text, object_pairs_hook=build_dict)
    require(type(document) is dict and document.keys() - {"shapes"} == PROOF.keys(), f"expected the fields {', '.join(PROOF)}")
    shapes = document.get("shapes", [""])
    require(matches_schema(shapes, [str]) and shapes, "field shapes is malformed")
    for name, schema in PROOF.items():
        require(matches_schema(document[name], schema), f"field {name} is malformed or unsupported")
    proof = json.loads(text, object_hook=lambda fields: SimpleNamespace(**fields))
    del document["digest"]
    canonical = json.dumps(document, sort_keys=True, separators=(",", ":"), ensure_ascii=False)
    require(hashlib.sha256(canonical.encode(errors="replace")).hexdigest() == proof.digest, "digest does not match")
    appends, verifier, claim = [], Verifier(proof), proof.claim
    for transaction in proof.transactions:
        index_operations(transaction)
        appends += [(each.key, each.element) for each in transaction.operations if each.kind == "append"]
    require(len(set(appends)) == len(appends), "an element is appended to the same key twice")
    require(claim.kind == "cycle" or verifier.is_valid_direct_claim(claim), f"{claim.kind} claim does not hold")
    expected = verifier.verify_cycle(claim) if claim.kind == "cycle" else DIRECT_TYPES.get(claim.kind, claim.kind)
    require(proof.type == expected, f"type is {proof.type}, expected {expected}")
    require(not verifier.unused, f"the claim does not use {verifier.unused}")
    if expected == "lost-write" and verifier.assumes_committed_reads():
        return "lost-write holds if the database forbids dirty reads"
    return f"{expected} holds" + (" if no other transaction appends the element" if expected == "garbage-read" else "")


def verify_file(path):
    try:
        require(Path(path).stat().st_size <= MAX_FILE_BYTES, f"the file exceeds the limit of {MAX_FILE_BYTES} bytes")
        statement = verify_proof(Path(path).read_text(encoding="utf-8-sig"))
    except (OSError, ValueError, AttributeError, LookupError, TypeError, RecursionError) as error:
        print(f"{path}: rejected: {error}")
        return False
    print(f"{path}: {statement}")
    return True


if __name__ == "__main__":
    sys.exit(int(not all([verify_file(path) for path in sys.argv[1:]])) if sys.argv[1:] else __doc__)

"""The state of programs and sites. The fields have the names and meanings of those in `neap --json`."""

import dataclasses
import json
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, Literal, TypeVar

_Record = TypeVar("_Record", "ProgramInfo", "SiteStatus", "ClusterStatus")


@dataclass(frozen=True)
class ProgramInfo:
    """A program at one moment. A time is 0 if it does not apply. The counts lag while the program runs."""

    id: str
    name: str
    state: Literal["uploading", "running", "succeeded", "failed", "cancelled"]
    error: str
    is_verified: bool
    deadline_unix_ms: int
    submit_unix_ms: int
    end_unix_ms: int
    task_count: int
    run_time_ns: int
    completed_units: int
    total_units: int
    rollback_count: int
    log_lines: list[str]

    @property
    def has_ended(self) -> bool:
        return self.state not in ("uploading", "running")


@dataclass(frozen=True)
class SiteStatus:
    address: str
    state: Literal["active", "joining", "leaving", "suspect", "offline"]
    zone: str
    is_always_on: bool
    is_quarantined: bool
    worker_count: int
    busy_core_count: int
    counters: dict[str, int]


@dataclass(frozen=True)
class ClusterStatus:
    cluster_id: str
    has_quorum: bool
    core_count: int
    busy_core_count: int
    under_replicated_shard_count: int
    unavailable_shard_count: int
    awaited_addresses: list[str]
    warnings: list[str]
    sites: list[SiteStatus]


def _create_record(record_type: type[_Record], values: Mapping[str, Any]) -> _Record:
    return record_type(**{field.name: values[field.name] for field in dataclasses.fields(record_type)})


def parse_program_info(text: bytes) -> ProgramInfo:
    return _create_record(ProgramInfo, json.loads(text))


def parse_cluster_status(text: bytes) -> ClusterStatus:
    values = json.loads(text)
    values["sites"] = [_create_record(SiteStatus, site) for site in values["sites"]]
    return _create_record(ClusterStatus, values)

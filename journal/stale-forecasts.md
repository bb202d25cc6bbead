# Stale and lost forecasts

## Problem

`collect` took the newest program of a name. A `run --detach` that failed created no program, so the next morning
published the night before, with exit code 0.

## Options

| Option | Verdict |
|---|---|
| An age limit alone | Misses a failed resubmission on the same evening, and cannot give the cause |
| Submit a program that fails at once | Needs the submitter to survive until it knows of the failure |
| Delete the earlier program before submitting | Destroys a result that somebody may not have collected |
| A named item for each name, written before the scenario is opened | Chosen. It also covers a killed submitter. |

No record can be written when the cluster is unreachable or the timer never fires, so the age limit stays as a second
check. Its default is 20 hours and not 24: a pipeline that submits and collects at once sees a stale forecast that is 24
hours old, give or take a second.

The record stays after `collect --remove`. Deleting it would make an earlier program of that name the latest again. The
cost is that a retired name makes `collect` fail until `neap-flood remove` deletes it; it cannot be told from a name whose
timer has stopped.

## Found on the way

- A mistyped option, a bad `--deadline` and two scenarios of one name all failed before any scenario was read. Each is
  recorded too.
- Warnings name files. Once they were in `summary.json`, its bytes depended on the scenario's directory, so the paths are
  now relative to it.

## The stored format

A program's output is encoded by position, so any new field breaks it. A self-describing encoding would have put a JSON
library into the module. Instead each released format keeps frozen copies of its types, and a test collects bytes that the
release wrote.

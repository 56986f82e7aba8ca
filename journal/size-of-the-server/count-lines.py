#!/usr/bin/env python3
"""Counts the lines of server/src/main/java at HEAD, and those that the features of 0.7.0 account for."""

import collections
import subprocess

ROOT = "server/src/main/java"
BASE_COMMIT = "02ecdbc1"
COMMITS_BY_FEATURE = {
    "holds": "d7a4d99 ce29d18 a138f50",
    "windows": "991a1a3 4231fa5 e6c8e9e",
    "filters": "fa23cb7 f549e8d c1d201a 7f9449e 066acca b057489 635f004 5188a40 04d0789 2e767c7 6f63b82",
    "JWT and scopes": "2641f81 409ce85 2e16971 badef08",
    "backup and restore": "4ed0c22 e95c36a 2c1372c dfeffd9 028772d",
    "one feed": "3f4ccf7",
    "upgrades": "0676b00 a8a697f",
    "added partitions": "28ab27a b77348c 66added 273de7e 06c48aa",
}


def run_git(*arguments):
    return subprocess.check_output(["git", *arguments], text=True).splitlines()


def count_net_lines(commit):
    rows = (row.split("\t") for row in run_git("show", "--numstat", "--format=", commit, "--", ROOT))
    return sum(int(added) - int(deleted) for added, deleted, _ in rows)


def print_totals(commit):
    lines = [line.strip() for line in run_git("grep", "-h", "", commit, "--", ROOT)]
    code_count = sum(bool(line) and not line.startswith(("import ", "package ", "/*", "*", "//")) for line in lines)
    print(f"{commit}: {len(lines)} lines, {code_count} without blank lines, comments and imports")


print_totals(BASE_COMMIT)
print_totals("HEAD")
blamed_counts = collections.Counter(
    row.lstrip("^")[:7] for path in run_git("ls-files", ROOT) for row in run_git("blame", "-l", "-w", "HEAD", "--", path)
)
for feature, commits in COMMITS_BY_FEATURE.items():
    net_count = sum(count_net_lines(commit) for commit in commits.split())
    print(f"{feature}: net {net_count}, blamed {sum(blamed_counts[commit] for commit in commits.split())}")

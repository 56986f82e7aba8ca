"""Checks the Helm chart and the systemd units without a Kubernetes or a running systemd. Run by bin/test-deploy."""

import json
import re
import shutil
import subprocess
import tempfile
import unittest
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import yaml

DEPLOY = Path(__file__).resolve().parent.parent


def render_manifests(*options: str, jobs: Sequence[Any] = (), ready_count: int | None = None) -> list[Any]:
    """The chart's lookups find `jobs`, and a StatefulSet of three pods if `ready_count` is given."""
    nodes = {} if ready_count is None else {"spec": {"replicas": 3}, "status": {"readyReplicas": ready_count}}
    with tempfile.TemporaryDirectory() as directory:
        chart = shutil.copytree(DEPLOY / "helm/skyline", Path(directory, "skyline"))
        for template in (chart / "templates").iterdir():
            lookup = r'lookup "\S+" "(\w+)" \.Release\.Namespace (""|\.Release\.Name)'
            template.write_text(re.sub(lookup, r".Values.found.\1", template.read_text()))
        values = {"image": "skyline", "found": {"Job": {"items": list(jobs)}, "StatefulSet": nodes}}
        command = ["helm", "template", "fleet", str(chart), "--values", "-", *options]
        text = subprocess.run(command, input=json.dumps(values), check=True, capture_output=True, text=True).stdout
    return [manifest for manifest in yaml.safe_load_all(text) if manifest]


def render_chart(*options: str) -> dict[str, Any]:
    """Returns the manifests by their kind. Of two with one kind, it keeps the last."""
    return {manifest["kind"]: manifest for manifest in render_manifests(*options)}


def render_init_jobs(*options: str, **found: Any) -> list[Any]:
    return [manifest for manifest in render_manifests(*options, **found) if "-init" in manifest["metadata"]["name"]]


class ManifestsTest(unittest.TestCase):
    def test_chart_runs_init_only_at_the_first_installation(self) -> None:
        self.assertEqual(len(render_init_jobs()), 1)
        self.assertEqual(render_init_jobs("--is-upgrade"), [])
        self.assertEqual(render_init_jobs("--set", "createCluster=false"), [])

    def test_upgrade_keeps_an_init_that_has_succeeded_and_replaces_one_that_has_not(self) -> None:
        (job,) = render_init_jobs()
        job["metadata"]["name"] = "fleet-init"
        upgrade = ("--is-upgrade", "--set", "image=next,securitySecret=next")

        self.assertEqual(render_init_jobs(*upgrade, jobs=[{**job, "status": {"succeeded": 1}}]), [job])
        (replacement,) = render_init_jobs(*upgrade, jobs=[{**job, "status": {"failed": 4}}], ready_count=0)
        self.assertNotEqual(replacement["metadata"]["name"], "fleet-init")
        self.assertEqual(replacement["spec"]["template"]["spec"]["containers"][0]["image"], "next")

    def test_upgrade_is_refused_while_a_node_is_not_ready(self) -> None:
        render_manifests("--is-upgrade", ready_count=3)
        render_manifests("--is-upgrade", "--set", "allowUnreadyNodes=true", ready_count=2)
        with self.assertRaises(subprocess.CalledProcessError) as failure:
            render_manifests("--is-upgrade", ready_count=2)

        self.assertIn("2 of 3 nodes are ready", failure.exception.stderr)

    def test_a_job_binds_the_claim_of_the_backups(self) -> None:
        pods = [manifest["spec"]["template"]["spec"] for manifest in render_manifests() if manifest["kind"] == "Job"]
        claims = [volume.get("persistentVolumeClaim") for pod in pods for volume in pod["volumes"]]

        self.assertIn({"claimName": render_chart()["PersistentVolumeClaim"]["metadata"]["name"]}, claims)

    def test_node_without_a_cpu_limit_counts_its_request(self) -> None:
        def list_variables(*options: str) -> list[str]:
            (container,) = render_chart(*options)["StatefulSet"]["spec"]["template"]["spec"]["containers"]
            return [variable["name"] for variable in container["env"]]

        self.assertIn("JAVA_TOOL_OPTIONS", list_variables())
        self.assertNotIn("JAVA_TOOL_OPTIONS", list_variables("--set", "resources.limits.cpu=8"))

    def test_chart_keeps_nodes_on_different_hosts(self) -> None:
        pod = render_chart()["StatefulSet"]["spec"]["template"]
        (rule,) = pod["spec"]["affinity"]["podAntiAffinity"]["requiredDuringSchedulingIgnoredDuringExecution"]

        self.assertEqual(rule["topologyKey"], "kubernetes.io/hostname")
        self.assertEqual(rule["labelSelector"]["matchLabels"], pod["metadata"]["labels"])

    def test_node_accepts_each_configuration_of_the_chart(self) -> None:
        files = render_chart(
            "--set", "nodeCount=4,settings.policy.position_ttl_seconds=31536000,settings.security_dir=absent"
        )["ConfigMap"]["data"]

        self.assertEqual(list(files), [f"fleet-{index}.json" for index in range(4)])
        self.assertEqual([json.loads(text)["node_id"] for text in files.values()], [0, 1, 2, 3])
        with tempfile.TemporaryDirectory() as directory:
            for name, text in files.items():
                Path(directory, name).write_text(text)
                command = [str(DEPLOY.parent / "bin/skyline"), "node", "--config", name]
                result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
                # A node validates its settings before it reads this directory, and binds nothing without it.
                self.assertIn("absent/ca.pem is missing", result.stderr)

    def test_systemd_accepts_the_units(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            for unit in (DEPLOY / "systemd").iterdir():
                Path(directory, unit.name).write_text(unit.read_text().replace("/opt/skyline", str(DEPLOY.parent)))
            command = ["systemd-analyze", "verify", *map(str, Path(directory).iterdir())]
            result = subprocess.run(command, capture_output=True, text=True)

        # Some faults, such as an unknown key, are only warnings.
        self.assertEqual([line for line in result.stderr.splitlines() if "skyline" in line], [])
        self.assertEqual(result.returncode, 0, result.stderr)

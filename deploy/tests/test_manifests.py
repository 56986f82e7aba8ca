"""Checks the Helm chart and the systemd units without a Kubernetes or a running systemd. Run by bin/test-deploy."""

import json
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any

import yaml

DEPLOY = Path(__file__).resolve().parent.parent


def render_chart(*options: str) -> dict[str, Any]:
    """Returns the manifests by their kind. Of the two services, it keeps the last."""
    command = ["helm", "template", "fleet", str(DEPLOY / "helm/skyline"), "--set", "image=skyline", *options]
    text = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    return {manifest["kind"]: manifest for manifest in yaml.safe_load_all(text) if manifest}


class ManifestsTest(unittest.TestCase):
    def test_chart_runs_init_only_at_the_first_installation(self) -> None:
        self.assertIn("Job", render_chart())
        self.assertNotIn("Job", render_chart("--is-upgrade"))
        self.assertNotIn("Job", render_chart("--set", "createCluster=false"))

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

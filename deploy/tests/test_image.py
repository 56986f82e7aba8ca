"""Builds the image with Buildah, and runs a node in it. Run by bin/test-deploy.

It pulls no base image. A stand-in has only links into /usr, where the host's tools and JDK are mounted read-only.
"""

import json
import os
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

from test_operations import DEPLOY, TIMEOUT_SECONDS, fetch_text, find_free_port, wait_until

ROOT = DEPLOY.parent


@unittest.skipUnless(os.geteuid() == 0 or os.environ.get("CI"), "Buildah needs root for its mounts")
class ImageTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="skyline-image.")))
        self.directory.chmod(0o755)
        storage = [f"--root={self.directory}/storage", f"--runroot={self.directory}/run", "--storage-driver=vfs"]
        self.buildah = ["buildah", *storage]

    def run_buildah(self, *arguments: str) -> str:
        return subprocess.run([*self.buildah, *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def build_image(self) -> None:
        base = self.run_buildah("from", "scratch")
        base_root = Path(self.run_buildah("mount", base))
        for name in ("bin", "lib", "lib64"):
            (base_root / name).symlink_to(f"usr/{name}")
        (base_root / "tmp").mkdir()
        (base_root / "tmp").chmod(0o1777)
        self.run_buildah("config", "--env=PATH=/usr/bin", "--env=JAVA_HOME=/opt/java/openjdk", base)
        self.run_buildah("commit", "--quiet", base, "base")
        (distribution,) = (ROOT / "cli/target/distribution").iterdir()
        options = ["--quiet", "--pull-never", "--from=localhost/base", "--isolation=chroot", "--tag=skyline"]
        self.run_buildah("build", *options, f"--file={distribution}/deploy/Containerfile", str(distribution))

    def test_entry_point_runs_a_node_without_root(self) -> None:
        self.build_image()
        image = json.loads(self.run_buildah("inspect", "--type=image", "skyline"))["OCIv1"]["config"]
        address = f"127.0.0.1:{find_free_port()}"
        peer_address = f"127.0.0.1:{find_free_port()}"
        addresses = {"public_address": address, "peer_address": peer_address, "seeds": {"0": peer_address}}
        settings = {"node_id": 0, "data_dir": "/data", "partition_count": 2, "heap_mb": 768, **addresses}
        for name in ("config", "data"):
            (self.directory / name).mkdir()
        (self.directory / "config/node.json").write_text(json.dumps(settings))
        os.chown(self.directory / "data", 10001, 10001)
        jdk = subprocess.run([ROOT / "bin/find-jdk"], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()
        volumes = [
            "/usr:/usr:ro",
            f"{jdk}:/opt/java/openjdk:ro",
            f"{self.directory}/config:/etc/skyline:ro",
            f"{self.directory}/data:/data",
        ]
        container = self.run_buildah("from", "--pull-never", "skyline")
        run = ["run", "--isolation=chroot", *(f"--volume={volume}" for volume in volumes), container, "--"]

        # Buildah answers SIGTERM with SIGKILL, so the test signals the container's first process itself.
        record_pid = ["/bin/sh", "-c", 'echo $$ >/tmp/pid && exec "$@"', "sh"]
        pid_file = Path(self.run_buildah("mount", container), "tmp/pid")

        with subprocess.Popen([*self.buildah, *run, *record_pid, *image["Entrypoint"], *image["Cmd"]]) as node:
            try:
                wait_until("the start of the node", lambda: fetch_text(f"http://{address}/healthz") or node.poll())
                self.run_buildah(*run, *image["Entrypoint"], "init", "--config", "/etc/skyline/node.json")
                wait_until("the node's readiness", lambda: fetch_text(f"http://{address}/readyz"))
                self.assertEqual({path.stat().st_uid for path in (self.directory / "data").rglob("*")}, {10001})
                os.kill(int(pid_file.read_text()), signal.SIGTERM)
                self.assertEqual(node.wait(TIMEOUT_SECONDS), 0)
            finally:
                node.terminate()

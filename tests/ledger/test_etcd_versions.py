import subprocess
from types import SimpleNamespace

import pytest

from shoal.deploy import etcd_supervisor
from shoal.deploy.etcd_config import etcd_program
from shoal.runtime.errors import CommandError


@pytest.fixture
def installed(tmp_path, monkeypatch):
    def install(version):
        (program := tmp_path / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
        program.chmod(0o755)
        monkeypatch.setenv("PATH", str(tmp_path))
        return str(program)

    return install


@pytest.mark.parametrize("version", ["3.3.27", "3.4.22", "3.5.0", "3.5.1", "3.5.2", "3.5.5"])
def test_an_unsafe_etcd_is_refused_by_its_version(installed, version):
    installed(version)
    with pytest.raises(CommandError, match=f"is etcd {version}"):
        etcd_program()


@pytest.mark.parametrize("version", ["3.4.23", "3.4.37", "3.5.6", "3.5.16", "3.6.0"])
def test_a_safe_etcd_is_used(installed, version):
    program = installed(version)
    assert etcd_program() == program


def test_etcd_gets_no_proxy_and_no_flags_from_the_environment(installed, tmp_path, monkeypatch):
    async def inherited(*_):
        return subprocess.check_output(["/usr/bin/env"], text=True).split()

    installed("3.5.16")
    names = "http_proxy", "HTTPS_PROXY", "all_proxy", "ETCD_NAME", "ETCD_UNSUPPORTED_ARCH"
    for name in names:
        monkeypatch.setenv(name, "x")
    monkeypatch.setattr(etcd_supervisor, "_until_stopped", inherited)
    seen = etcd_supervisor.run_member(SimpleNamespace(dir=tmp_path / "member"), trust_disk=False)
    assert [name for name in names if f"{name}=x" in seen] == ["ETCD_UNSUPPORTED_ARCH"]

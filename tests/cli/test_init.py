"""`shoal init`, and the folders that it writes."""

import json
import subprocess
import sys

import pytest

from shoal.deploy.hosts import Host, parse_host
from shoal.runtime.errors import CommandError


def init(directory, *arguments):
    argv = [sys.executable, "-m", "shoal", "init", "--dir", directory, *arguments]
    return subprocess.run(argv, capture_output=True, text=True)


def read(path):
    return json.loads(path.read_text())


@pytest.mark.parametrize(
    ("text", "host", "url", "listen"),
    [
        ("Relay-1.Example.", Host("relay-1.example"), "https://relay-1.example:7400", "0.0.0.0"),
        ("10.0.0.1:9000,east", Host("10.0.0.1", 9000, "east"), "https://10.0.0.1:9000", "0.0.0.0"),
        ("[FD00:0::1]:81\twest-2", Host("fd00::1", 81, "west-2"), "https://[fd00::1]:81", "::"),
        ("127.0.0.2", Host("127.0.0.2"), "https://127.0.0.2:7400", "127.0.0.2"),
        ("localhost", Host("localhost"), "https://localhost:7400", "127.0.0.1"),
    ],
)
def test_hosts_are_read_as_operators_write_them(text, host, url, listen):
    assert (parse_host(text), host.url(), host.listen) == (host, url, listen)


@pytest.mark.parametrize(
    "text", ["", "../up", "a/b", "a..b", "a:0", "a:65536", "https://a", "fd00::1", "10.0.1", "0.0.0.0", "é", "[abc]"]
)
def test_a_bad_host_is_refused(text):
    with pytest.raises(CommandError, match="is not a host"):
        parse_host(text)


def test_quick_results_are_offered_to_a_cluster_that_could_not_have_them_later(tmp_path):
    assert "--quick" in init(tmp_path / "slow", "a", "b", "c").stderr
    assert "--quick" not in init(tmp_path / "quick", "a", "b", "c", "--quick").stderr
    settings = read(tmp_path / "quick/hosts/a/node.json")["settings"]
    assert (settings["window_s"], settings["every_s"]) == (30, 30)


def test_each_folder_holds_only_the_secrets_that_it_needs(tmp_path):
    (tmp_path / "hosts").write_text("# relays\nb east\n\nc east  # new\nd west\n")
    made = tmp_path / "cluster"
    assert init(made, "a,east", "--hosts", tmp_path / "hosts", "--window", "10", "--data", "/srv/shoal").returncode == 0
    manifest, node = read(made / "cluster.json"), read(made / "hosts/d/node.json")
    assert manifest["nodes"][3] == {"name": "n3", "url": "https://d:7400"}
    assert manifest["token"] == manifest["tokens"]["admin"]
    assert len(set(manifest["tokens"].values())) == 4
    for path in [*made.glob("hosts/*/*"), made / "deployment.json"]:
        assert not any(token in path.read_text() for token in manifest["tokens"].values()), path
    assert not node["peer_token"]
    assert (node["dir"], node["settings"]["window_s"], node["founders"][3]["zone"]) == ("/srv/shoal/n3", 10, "west")
    assert node["ledger"] == ["https://a:7401", "https://d:7401", "https://b:7401"]
    assert not (made / "hosts/c/etcd.json").exists()
    relay = read(made / "clients/relay/cluster.json")
    assert (relay["token"], relay.get("tokens")) == (manifest["tokens"]["relay"], None)
    assert list(made.rglob("ca-key.pem")) == [made / "ca-key.pem"]
    secrets = [*made.rglob("*.json"), *made.rglob("*key.pem")]
    assert {path.stat().st_mode & 0o777 for path in secrets} == {0o600}
    assert len({path.read_text() for path in made.glob("hosts/*/*key.pem")}) == 7


def test_etcd_may_have_hosts_of_its_own_and_takes_no_nodes_port(tmp_path):
    assert init(tmp_path, "a:7000", "a:7001", "a:7003", "--etcd=a", "--etcd=a:7001", "--etcd=e").returncode == 0
    members = read(tmp_path / "hosts/e/etcd.json")["members"]
    assert [(member["client_url"], member["peer_url"]) for member in members] == [
        ("https://a:7002", "https://a:7004"),
        ("https://a:7005", "https://a:7006"),
        ("https://e:7401", "https://e:7402"),
    ]
    assert not (tmp_path / "hosts/e/node.json").exists()


@pytest.mark.parametrize(
    ("arguments", "complaint"),
    [
        ("a b", "3 to 1,000 hosts, not 2"),
        ("a b A:7400", "a is listed 2 times"),
        ("a b c --etcd a --etcd b", "1, 3 or 5 times"),
        ("a b c --etcd a --etcd b --etcd a", "a is listed 2 times"),
        ("a:65535 b c", "two free ports"),
        ("a b c --window 7 --every 10", "multiples of the window"),
        ("--hosts nowhere", "No such file"),
    ],
)
def test_bad_input_writes_nothing(tmp_path, arguments, complaint):
    outcome = init(tmp_path / "cluster", *arguments.split())
    assert (outcome.returncode, outcome.stderr.count("\n")) == (1, 1)
    assert complaint in outcome.stderr
    assert not (tmp_path / "cluster").exists()


def test_a_second_init_leaves_the_first_ones_keys(tmp_path):
    init(tmp_path, "a", "b", "c")
    key = (tmp_path / "ca-key.pem").read_bytes()
    assert "is not empty" in init(tmp_path, "a", "b", "c").stderr
    assert (tmp_path / "ca-key.pem").read_bytes() == key

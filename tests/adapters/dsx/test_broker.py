"""The adapter and a real broker."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from tests.adapters.dsx.bus import STATUSES, Sender, target
from tests.adapters.limit_fakes import LimitCluster, Lines, certify, running, site_with, until
from wattlease.adapters.common.limit_link import LimitLink
from wattlease.adapters.dsx.adapter import DsxAdapter
from wattlease.adapters.dsx.broker import KEEP_ALIVE_S, BrokerSession
from wattlease.adapters.dsx.settings import read
from wattlease.adapters.dsx.signing import FlexKeys
from wattlease.api.errors import ApiError

pytestmark = [pytest.mark.full, pytest.mark.realtime]


def adapter(sender, cluster, lines, state="state", calendar=time.time):
    site, folder, log = site_with(dsx=sender.settings), sender.folder, lines.log
    table, link = read(site), LimitLink(site, ["site"], cluster, log)
    keys, broker = FlexKeys(table, folder), BrokerSession(table, folder, log)
    return running(DsxAdapter(table, keys, folder / state, broker, link, log, calendar).run)


def test_a_command_waits_at_the_broker_and_a_retained_one_undoes_nothing(tmp_path):
    sender, cluster = Sender(tmp_path), LimitCluster()
    with sender.broker(), sender.connected() as publish:
        publish(sender.command(target(40)), retain=True)
        with adapter(sender, cluster, Lines()):
            until(lambda: sender.active_mw() == 40)
        publish(b"not JSON")
        publish(sender.command(target(25)))
        with adapter(sender, cluster, lines := Lines()):
            until(lambda: sender.active_mw() == 25 and lines.of("message_ignored"))
            assert lines.of("message_refused")
        with adapter(sender, cluster, lines := Lines(), state="empty"):
            until(lambda: lines.of("message_taken") and lines.of("limit_adopted"))
            publish(sender.command(target(22)))
            until(lambda: sender.active_mw() == 22)
    assert cluster.taken == [40, 25, 22]


def test_it_waits_for_the_broker_and_subscribes_again_when_that_restarts(tmp_path):
    sender, cluster, lines = Sender(tmp_path), LimitCluster(), Lines()
    with adapter(sender, cluster, lines):
        assert "Refused" in until(lambda: lines.of("broker_not_reached"))[0]["why"]
        for limit_mw in (30, 25):
            lines.clear()
            with sender.broker(), sender.connected() as publish:
                until(lambda: lines.of("subscribed"))
                publish(sender.command(target(limit_mw)))
                until(lambda limit_mw=limit_mw: sender.active_mw() == limit_mw)


def test_a_token_is_read_again_for_each_login(tmp_path):
    sender, lines = Sender(tmp_path), Lines()
    del sender.settings["cert_file"], sender.settings["key_file"]
    sender.settings["token_file"] = "token"
    (tmp_path / "token").touch(0o600)
    (tmp_path / "token").write_text("expired")
    words = ["mosquitto_passwd", "-b", "-c", "logins", "oauthtoken", "renewed"]
    subprocess.run(words, cwd=tmp_path, check=True)
    with sender.broker("password_file logins"), adapter(sender, LimitCluster(), lines):
        assert until(lambda: lines.of("broker_refused"))[0]["why"] == "Not authorized"
        (tmp_path / "token").write_text("renewed\r\n", "utf-8-sig")
        until(lambda: lines.of("subscribed"))


def test_a_broker_of_another_authority_is_not_trusted(tmp_path):
    sender, lines = Sender(tmp_path), Lines()
    (tmp_path / "other").mkdir()
    certify(tmp_path / "other")
    sender.settings["ca_file"] = "other/ca.pem"
    with sender.broker(), adapter(sender, LimitCluster(), lines):
        until(lambda: "CERTIFICATE_VERIFY_FAILED" in str(lines.of("broker_not_reached")))
    assert not lines.of("subscribed")


def test_an_extension_behind_a_backlog_is_heard_before_the_old_end_is_obeyed(tmp_path):
    sender, cluster = Sender(tmp_path), LimitCluster()
    with sender.broker(), sender.connected() as publish:
        end_s = time.time() + 3600
        with adapter(sender, cluster, lines := Lines()):
            until(lambda: lines.of("subscribed"))
            publish(sender.command(target(25, end_s=end_s)))
            until(lambda: sender.active_mw() == 25)
        for _ in range(60):
            publish(sender.command(target(30, feeds=["elsewhere"])))
        publish(sender.command(target(24, end_s)))
        with adapter(sender, cluster, Lines(), calendar=lambda: time.time() + 3601):
            until(lambda: sender.active_mw() == 24)
            assert cluster.taken == [25, 24]
            publish(sender.command(target(None)))
            until(lambda: cluster.taken == [25, 24, None])


def test_a_round_trip_is_made_before_a_target_ends(tmp_path):
    sender, cluster, ahead_s = Sender(tmp_path), LimitCluster(), [0]

    def calendar():
        return time.time() + ahead_s[0]

    with (
        sender.broker() as broker,
        sender.connected() as publish,
        adapter(sender, cluster, Lines(), calendar=calendar),
    ):
        until(lambda: cluster.check_ins > 1)
        publish(sender.command(target(25, end_s=time.time() + 3600)))
        until(lambda: sender.active_mw() == 25)
        broker.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, broker.pid, os.WSTOPPED)
        ahead_s[0] = 3601
        time.sleep(1)
        taken = list(cluster.taken)
        broker.send_signal(signal.SIGCONT)
        until(lambda: cluster.taken == [25, None])
    assert taken == [25]


def test_a_refused_subscription_is_asked_for_again_and_counts_as_silence(tmp_path):
    sender, cluster, lines = Sender(tmp_path), LimitCluster(), Lines()
    [plugin] = Path("/usr/lib").glob("*/mosquitto_dynamic_security.so")
    acls = [("publishClientSend", "$CONTROL/#"), ("subscribeLiteral", "grid/v1/dsx-flex-agent/#")]
    acls = [{"acltype": kind, "topic": topic, "allow": True} for kind, topic in acls]
    rules = {
        "defaultACLAccess": {"publishClientSend": True, "publishClientReceive": True},
        "anonymousGroup": "all",
        "groups": [{"groupname": "all", "roles": [{"rolename": "admin"}]}],
        "roles": [{"rolename": "admin", "acls": acls}],
    }
    (tmp_path / "rules.json").write_text(json.dumps(rules))
    login = "require_certificate true\nallow_anonymous true\n"
    login += f"plugin {plugin}\nplugin_opt_config_file rules.json"
    with sender.broker(login), sender.connected() as publish, adapter(sender, cluster, lines):
        until(lambda: lines.of("subscription_refused") and len(sender.heard[STATUSES]) > 4)
        assert cluster.check_ins == 1
        allow = {"acltype": "subscribe", "allow": True}
        order = {"commands": [{"command": "setDefaultACLAccess", "acls": [allow]}]}
        publish(json.dumps(order), "$CONTROL/dynamic-security/v1")
        until(lambda: cluster.check_ins > 1)
        publish(sender.command(target(25)))
        until(lambda: cluster.taken == [25])


def test_refused_messages_do_not_pass_for_an_endless_backlog(tmp_path):
    sender, cluster = Sender(tmp_path), LimitCluster()
    with sender.broker(), sender.connected() as publish, adapter(sender, cluster, Lines()):
        until(lambda: publish(b"not JSON") and cluster.check_ins > 1)


def test_the_broker_keeps_an_order_until_the_log_has_it(tmp_path):
    sender, cluster = Sender(tmp_path), LimitCluster()
    with sender.broker(), sender.connected() as publish:
        cluster.error = ApiError("unavailable", "no leader")
        with adapter(sender, cluster, lines := Lines()):
            until(lambda: lines.of("subscribed"))
            publish(sender.command(target(25)))
            until(lambda: lines.of("message_taken"))
        cluster.error = None
        with adapter(sender, cluster, Lines(), state="empty"):
            until(lambda: cluster.taken == [25])


def test_a_raise_that_waited_out_a_long_outage_of_the_cluster_is_taken_after_it(tmp_path):
    sender, cluster, lines = Sender(tmp_path), LimitCluster(), Lines()
    with sender.broker(), sender.connected() as publish, adapter(sender, cluster, lines):
        until(lambda: cluster.check_ins > 1)
        publish(sender.command(target(25)))
        until(lambda: cluster.taken == [25])
        cluster.error = ApiError("unavailable", "no leader")
        publish(sender.command(target(30)))
        time.sleep(KEEP_ALIVE_S + 2)
        cluster.error = None
        until(lambda: cluster.taken == [25, 30])

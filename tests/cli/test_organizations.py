"""Which organization an approved site gets, and what a revocation does to invitations."""

import pytest

from secagg.administration.provisioning.enrollment import create_site_request
from secagg.administration.roster import RosterRow
from tests.support.commands import read_error_output, read_json_output, run_command
from tests.support.federations import create_small_federation

INVITED = {"acme-1": "Acme", "acme-2": "Acme", "b": "B", "c": "C", "d": "D"}


@pytest.fixture
def federation(tmp_path):
    rows = [RosterRow(*item) for item in INVITED.items()]
    return create_small_federation(tmp_path / "federation", rows=rows, enroll_by_request=True)


def build_approval(federation, *site_ids):
    paths = [federation.path.parent / f"{site_id}.csr" for site_id in site_ids]
    for site_id, path in zip(site_ids, paths, strict=True):
        site_path = path.with_suffix("")
        path.write_bytes(create_site_request(site_path, federation.invitation_path, site_id))
    return ("authority", "approve", federation.path, *paths, "--offline")


def list_sites(federation):
    rows = read_json_output("authority", "list", federation.path)
    return {row["site_id"]: (row["state"], row["organization"]) for row in rows}


def test_option_names_only_the_organization_of_unlisted_sites(federation):
    run_command(*build_approval(federation, "b"))

    run_command(*build_approval(federation, "b", "c", "new"), "--organization", "Newcomer")

    sites = list_sites(federation)
    assert [sites[name][1] for name in ("b", "c", "new")] == ["B", "C", "Newcomer"]


def test_only_a_roster_file_moves_a_site(federation, tmp_path):
    approval = build_approval(federation, "b")
    (tmp_path / "roster.csv").write_text("site_id,organization\nb,Other\n")

    assert "b belongs to 'B'" in read_error_output(*approval, "--organization", "Other")
    result = run_command(*approval, "--roster", tmp_path / "roster.csv")

    assert "b moves from organization B to Other" in result.stdout + result.stderr
    assert list_sites(federation)["b"] == ("enrolled", "Other")


@pytest.mark.parametrize("enrolled_ids", [("acme-1", "b"), ("b",)])
def test_revocation_withdraws_invitations(federation, enrolled_ids):
    run_command(*build_approval(federation, *enrolled_ids))

    command = ("authority", "revoke", federation.path, "d", "--organization", "acme", "--offline")
    output = run_command(*command).stdout

    roster_path = federation.path / "roster.csv"
    roster_path.write_text("site_id,organization\nacme-2,Acme\nd,D\n")
    assert "Revoked d, acme-1, acme-2." in output
    for site_id in ("acme-2", "d"):
        approval = build_approval(federation, site_id)
        for options in ((), ("--organization", "Newcomer"), ("--roster", roster_path)):
            assert f"invitation of {site_id} is revoked" in read_error_output(*approval, *options)


def test_invitation_that_outlived_its_organization_needs_the_option(federation):
    """As in a record of 0.4.0, whose revocations kept the invitations."""
    run_command(*build_approval(federation, "acme-1", "b"))
    run_command("authority", "revoke", federation.path, "acme-1", "--offline")
    approval = build_approval(federation, "acme-2")

    assert "all of whose sites are revoked" in " ".join(read_error_output(*approval).split())
    run_command(*approval, "--replace-key")

    assert list_sites(federation)["acme-2"] == ("enrolled", "Acme")

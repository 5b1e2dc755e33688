"""A signed policy, a roster and an initial model, held in memory and derived from fixed seeds."""

import functools
import random
from unittest import mock

import numpy as np
import safetensors.numpy
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from secagg.protocol.descriptor import Descriptor, RunContext
from secagg.protocol.manifest import create_genesis_manifest
from secagg.protocol.membership import Policy, Roster, RosterEntry, sign_document
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import compute_digest, create_blob_ref, encode, pack_indexes


def seed_urandom(seed):
    """Return a context manager within which keys, secrets and shares follow from `seed`."""
    return mock.patch("os.urandom", random.Random(seed).randbytes)


def create_model(arrays):
    return Model(safetensors.numpy.save({name: np.asarray(item) for name, item in arrays.items()}))


@functools.cache
def derive_signing_key(name):
    return Ed25519PrivateKey.from_private_bytes(compute_digest(name.encode()))


class Membership:
    """Every site is its own organization. `policy_changes` override fields of the policy."""

    def __init__(
        self,
        sample_size,
        min_survivors,
        *,
        site_count=None,
        value_count=4,
        head_count=0,
        **policy_changes,
    ):
        names = ["weight", *(f"weight_of_head_{index:02}" for index in range(head_count))]
        self.model = create_model({name: np.zeros(value_count, np.float32) for name in names})
        self.manifest = create_genesis_manifest(create_blob_ref(0, self.model.data), 0.0)
        site_ids = [f"site-{index}" for index in range(site_count or sample_size)]
        self.identity_keys = [derive_signing_key(site_id) for site_id in site_ids]
        entries = tuple(
            RosterEntry(site_id, f"organization-of-{site_id}", key.public_key().public_bytes_raw())
            for site_id, key in zip(site_ids, self.identity_keys, strict=True)
        )
        self.roster = Roster("federation", 0, entries)
        policy = Policy(
            federation_id="federation",
            serial=0,
            genesis_digest=compute_digest(self.manifest),
            sample_size=sample_size,
            min_survivors=min_survivors,
            max_colluding_sites=sample_size // 20,
            max_sites_per_organization=2,
            min_organizations=3,
            threat_model="malicious",
        )
        self.policy = replace(policy, **policy_changes)
        self.signing_key = derive_signing_key("authority")
        self.authority_key = self.signing_key.public_key().public_bytes_raw()
        self.signed_policy = sign_document(self.signing_key, self.policy)
        self.signed_roster = sign_document(self.signing_key, self.roster)

    def encode_descriptor(self, **changes):
        descriptor = Descriptor(
            federation_id=self.policy.federation_id,
            policy_digest=compute_digest(self.signed_policy),
            roster_digest=compute_digest(self.signed_roster),
            attempt=1,
            base_version=0,
            base_digest=self.policy.genesis_digest,
            sample=pack_indexes(range(self.policy.sample_size)),
        )
        return encode(replace(descriptor, **changes))

    def create_context(self, **changes):
        return RunContext(self.encode_descriptor(**changes), self.policy, self.roster)


get_membership = functools.cache(Membership)

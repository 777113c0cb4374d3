//! A commit as a certificate, without the fields that its header and its validators imply.
//!
//! ```text
//! certificate = i32 round | u32 length | changes from the trusted set to the signing one | vote of each validator
//! vote        = 1 (absent) | (2 (for the block) | 3 (for nil)) | i64 seconds | i32 nanoseconds | 64-byte signature
//! ```

use bytes::{Buf, BufMut};
use cistern_ledger::{Certificate, Header, QuorumError};
use ed25519_zebra::{Signature, VerificationKeyBytes, batch};
use prost::Message;
use tendermint_proto::google::protobuf::Timestamp;

use crate::header::{decode_header, put_section, take_section};
use crate::proto::{
    BlockIdFlag, CanonicalBlockId, CanonicalPartSetHeader, CanonicalVote, Commit, CommitSig, SignedMsgType,
};
use crate::validators::ValidatorSet;

pub(crate) const FIXED_BYTES: usize = 4 + 4;
pub(crate) const MAX_VOTE_BYTES: usize = 1 + 8 + 4 + Signature::BYTE_SIZE;
/// Go's zero time, which an absent vote has.
const ZERO_TIME: Timestamp = Timestamp { seconds: -62_135_596_800, nanos: 0 };

/// `commit` is signed by `signers`, and `trusted` is the set of the last handover.
pub(crate) fn encode_certificate(
    trusted: &ValidatorSet,
    signers: &ValidatorSet,
    commit: &Commit,
) -> Certificate {
    let mut bytes = commit.round.to_le_bytes().to_vec();
    put_section(&mut bytes, &trusted.encode_changes(signers));
    for vote in &commit.signatures {
        bytes.put_u8(vote.block_id_flag as u8);
        if vote.block_id_flag() != BlockIdFlag::Absent {
            let time = vote.timestamp.unwrap_or_default();
            bytes.put_i64_le(time.seconds);
            bytes.put_i32_le(time.nanos);
            bytes.put_slice(&vote.signature);
        }
    }
    Certificate(bytes.into())
}

pub(crate) fn create_absent_vote() -> CommitSig {
    CommitSig { block_id_flag: BlockIdFlag::Absent.into(), timestamp: Some(ZERO_TIME), ..Default::default() }
}

/// Returns the unverified signers and commit of `header`, or `None` if `certificate` is malformed.
pub(crate) fn decode_certificate(
    trusted: &ValidatorSet,
    header: &Header,
    certificate: &Certificate,
) -> Option<(ValidatorSet, Commit)> {
    let mut bytes = &certificate.0[..];
    let (round, changes) = (bytes.try_get_i32_le().ok()?, take_section(&mut bytes)?);
    let signers =
        trusted.apply_changes(changes).filter(|signers| trusted.encode_changes(signers) == changes)?;
    let mut signatures = Vec::new();
    for validator in signers.get_validators() {
        signatures.push(match BlockIdFlag::try_from(i32::from(bytes.try_get_u8().ok()?)).ok()? {
            BlockIdFlag::Unknown => return None,
            BlockIdFlag::Absent => create_absent_vote(),
            flag => CommitSig {
                block_id_flag: flag.into(),
                validator_address: validator.compute_address().into(),
                timestamp: Some(Timestamp {
                    seconds: bytes.try_get_i64_le().ok()?,
                    nanos: bytes.try_get_i32_le().ok()?,
                }),
                signature: bytes.split_off(..Signature::BYTE_SIZE)?.into(),
            },
        });
    }
    let (header, block_id) = decode_header(header);
    bytes
        .is_empty()
        .then_some((signers, Commit { height: header.height, round, block_id: Some(block_id), signatures }))
}

/// Returns the bytes that a validator signs for `vote`.
pub(crate) fn encode_vote(chain_id: &str, commit: &Commit, vote: &CommitSig) -> Vec<u8> {
    let block_id = commit.block_id.clone().filter(|_| vote.block_id_flag() == BlockIdFlag::Commit);
    let vote = CanonicalVote {
        r#type: SignedMsgType::Precommit.into(),
        height: commit.height,
        round: commit.round.into(),
        block_id: block_id.map(|id| CanonicalBlockId {
            hash: id.hash,
            part_set_header: (id.part_set_header)
                .map(|parts| CanonicalPartSetHeader { total: parts.total, hash: parts.hash }),
        }),
        timestamp: vote.timestamp,
        chain_id: chain_id.to_owned(),
    };
    vote.encode_length_delimited_to_vec()
}

/// Verifies every signature, by the rules of ZIP 215 as CometBFT does. Under them, a batch has the verdict of its members.
pub(crate) fn verify_certificate(
    trusted: &ValidatorSet,
    header: &Header,
    certificate: &Certificate,
) -> Result<(), QuorumError> {
    let (signers, commit) = decode_certificate(trusted, header, certificate)
        .ok_or(QuorumError::MalformedCertificate { byte_count: certificate.0.len() })?;
    let (header, _) = decode_header(header);
    let votes = (0..=u16::MAX).zip(signers.get_validators().iter().zip(&commit.signatures));
    let block_votes = votes.clone().filter(|(_, (_, vote))| vote.block_id_flag() == BlockIdFlag::Commit);
    let power: u64 = block_votes.clone().map(|(_, (validator, _))| validator.power).sum();
    if 3 * power <= 2 * signers.get_total_power()
        || !signers.is_near(trusted)
        || header.validators_hash != signers.compute_hash()
    {
        return Err(QuorumError::NoQuorum {
            validator_indices: block_votes.map(|(index, _)| index).collect(),
        });
    }
    let mut items = votes.filter_map(|(index, (validator, vote))| {
        // Only an absent vote has no signature.
        let signature = Signature::from_slice(&vote.signature).ok()?;
        let message = encode_vote(&header.chain_id, &commit, vote);
        Some((
            index,
            batch::Item::from((VerificationKeyBytes::from(validator.public_key), signature, &message)),
        ))
    });
    let mut verifier = batch::Verifier::new();
    items.clone().for_each(|(_, item)| verifier.queue(item));
    verifier.verify(rand::rng()).or_else(|_| {
        items.try_for_each(|(validator_index, item)| {
            item.verify_single().map_err(|_| QuorumError::InvalidSignature { validator_index })
        })
    })
}

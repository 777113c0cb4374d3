//! The whole `cistern` command for a ledger that Cistern does not know: one authority signs every block.
//!
//! ```text
//! cargo run --release -p cistern-cli --example custom_ledger -- node --genesis genesis.toml --data-dir data
//!
//! compact = u64 timestamp_ms | u32 body_length | body_hash
//! record  = u64 height | parent_id | compact | u8 is_certified | 64-byte signature if certified | body
//! ```
//!
//! The genesis file has `authority`, an ed25519 public key in hexadecimal, and the optional tables `[coding]` and
//! `[certificates]`.

use std::process::ExitCode;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use cistern_ledger::{
    BlockId, BodyError, Certificate, CertificateSchedule, ChainId, CodingParameters, Declarations,
    FormatError, Genesis, Header, Ledger, Parsed, QuorumError, RecordPrefix, ValidatorSignature,
    ValidatorState,
};
use cistern_node::NodeHooks;
use ed25519_dalek::{SIGNATURE_LENGTH, Signature, VerifyingKey};

const BLOCK_INTERVAL_MS: u64 = 5000;
/// A flat body hash needs an epoch of about 3,700 times this size.
const MAX_BLOCK_BYTES: u64 = 64 << 10;
const COMPACT_BYTES: usize = 8 + 4 + 32;
/// The length of a record up to and including `is_certified`.
const FIXED_PREFIX_BYTES: usize = 8 + 32 + COMPACT_BYTES + 1;
/// Distinct domains keep a block's signature from being valid for a manifest, and the reverse.
const BLOCK_DOMAIN: &[u8] = b"authority/block/v1";
const MANIFEST_DOMAIN: &[u8] = b"authority/manifest/v1";

#[derive(Debug)]
struct AuthorityLedger {
    authority: VerifyingKey,
    declarations: Declarations,
}

impl AuthorityLedger {
    fn verify_signature(
        &self,
        domain: &[u8],
        digest: &[u8; 32],
        signature: &[u8],
    ) -> Result<(), QuorumError> {
        let message = [domain, &self.get_chain_id().0, digest].concat();
        Signature::from_slice(signature)
            .and_then(|signature| self.authority.verify_strict(&message, &signature))
            .map_err(|_| QuorumError::InvalidSignature { validator_index: 0 })
    }
}

impl Ledger for AuthorityLedger {
    fn get_chain_id(&self) -> ChainId {
        ChainId(blake3::derive_key("authority/chain/v1", self.authority.as_bytes()))
    }

    fn get_block_interval_ms(&self) -> u64 {
        BLOCK_INTERVAL_MS
    }

    fn get_max_block_bytes(&self) -> u64 {
        MAX_BLOCK_BYTES
    }

    fn get_max_prefix_bytes(&self) -> u64 {
        (FIXED_PREFIX_BYTES + SIGNATURE_LENGTH) as u64
    }

    fn describe(&self) -> Vec<(String, String)> {
        vec![("authority".to_owned(), hex::encode(self.authority))]
    }

    fn get_declarations(&self) -> &Declarations {
        &self.declarations
    }

    fn expand_header(&self, height: u64, parent_id: BlockId, bytes: &[u8]) -> Result<Header, FormatError> {
        let compact = bytes.get(..COMPACT_BYTES).ok_or(FormatError::TruncatedHeader { height })?;
        let mut fields = compact;
        let (timestamp_ms, body_length) = (fields.get_u64_le(), fields.get_u32_le().into());
        if body_length > MAX_BLOCK_BYTES {
            return Err(FormatError::BodyTooLong { height, body_length, max_block_bytes: MAX_BLOCK_BYTES });
        }
        let id = BlockId(blake3::hash(&[&height.to_le_bytes()[..], &parent_id.0, compact].concat()).into());
        Ok(Header { height, timestamp_ms, body_length, id, parent_id, compact: compact.into() })
    }

    fn parse_record_prefix(&self, bytes: &[u8]) -> Result<Parsed<RecordPrefix>, FormatError> {
        let is_certified = bytes.get(FIXED_PREFIX_BYTES - 1).is_some_and(|&flag| flag != 0);
        let byte_count = FIXED_PREFIX_BYTES + if is_certified { SIGNATURE_LENGTH } else { 0 };
        let Some(mut fields) = bytes.get(..byte_count) else {
            return Ok(Parsed::Incomplete { min_length: byte_count });
        };
        let (height, mut parent_id) = (fields.get_u64_le(), BlockId::default());
        if let flag @ 2.. = bytes[FIXED_PREFIX_BYTES - 1] {
            return Err(FormatError::MalformedHeader {
                height,
                reason: format!("is_certified is {flag}, not 0 or 1"),
            });
        }
        fields.copy_to_slice(&mut parent_id.0);
        let header = self.expand_header(height, parent_id, fields)?;
        let signature = &bytes[FIXED_PREFIX_BYTES..byte_count];
        let certificate = is_certified.then(|| Certificate(Bytes::copy_from_slice(signature)));
        Ok(Parsed::Complete(RecordPrefix { header, certificate, byte_count }))
    }

    fn write_record_prefix(&self, header: &Header, certificate: Option<&Certificate>, output: &mut Vec<u8>) {
        output.put_u64_le(header.height);
        output.put_slice(&header.parent_id.0);
        output.put_slice(&header.compact);
        output.put_u8(certificate.is_some().into());
        output.put_slice(certificate.map_or(&[], |certificate| &certificate.0));
    }

    fn verify_certificate(
        &self,
        _validators: &ValidatorState,
        header: &Header,
        certificate: &Certificate,
    ) -> Result<(), QuorumError> {
        self.verify_signature(BLOCK_DOMAIN, &header.id.0, &certificate.0)
    }

    fn verify_body(&self, header: &Header, body: &[u8]) -> Result<(), BodyError> {
        let is_valid = body.len() as u64 == header.body_length
            && header.compact.ends_with(blake3::hash(body).as_bytes());
        is_valid.then_some(()).ok_or(BodyError::HashMismatch { height: header.height })
    }

    fn find_validator(&self, _validators: &ValidatorState, public_key: &[u8]) -> Option<u16> {
        (public_key == self.authority.as_bytes()).then_some(0)
    }

    fn is_quorum(&self, _validators: &ValidatorState, validator_indices: &[u16]) -> bool {
        validator_indices == [0]
    }

    fn verify_manifest_signature(
        &self,
        _validators: &ValidatorState,
        digest: &[u8; 32],
        signature: &ValidatorSignature,
    ) -> Result<(), QuorumError> {
        match signature.validator_index {
            0 => self.verify_signature(MANIFEST_DOMAIN, digest, &signature.signature),
            validator_index => Err(QuorumError::UnknownValidator { validator_index, validator_count: 1 }),
        }
    }
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct GenesisFile {
    #[serde(with = "hex")]
    authority: [u8; 32],
    #[serde(default)]
    coding: CodingParameters,
    certificates: Option<CertificateSchedule>,
}

fn parse_genesis(text: &str) -> anyhow::Result<Genesis> {
    let GenesisFile { authority, coding, certificates } = toml::from_str(text)?;
    let declarations = Declarations { certificates, ..Default::default() };
    Ok(Genesis {
        ledger: Arc::new(AuthorityLedger { authority: VerifyingKey::from_bytes(&authority)?, declarations }),
        coding,
    })
}

fn main() -> ExitCode {
    cistern_cli::set_genesis_parser(parse_genesis);
    cistern_cli::run(std::env::args_os(), NodeHooks::default())
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::{fs, thread};

    use cistern_ledger::{Record, write_record};
    use ed25519_dalek::{Signer, SigningKey};

    use super::*;

    /// Returns a block stream in which the first and the last block are certified.
    fn sign_chain(key: &SigningKey, ledger: &dyn Ledger, block_count: u64) -> Vec<u8> {
        let (mut stream, mut parent_id) = (Vec::new(), BlockId(ledger.get_chain_id().0));
        for height in 0..block_count {
            let body = Bytes::from(vec![height as u8; 1000]);
            let mut compact = (height * BLOCK_INTERVAL_MS).to_le_bytes().to_vec();
            compact.put_u32_le(body.len() as u32);
            compact.put_slice(blake3::hash(&body).as_bytes());
            let header = ledger.expand_header(height, parent_id, &compact).unwrap();
            parent_id = header.id;
            let signature = key.sign(&[BLOCK_DOMAIN, &ledger.get_chain_id().0, &header.id.0].concat());
            let certificate = [0, block_count - 1]
                .contains(&height)
                .then(|| Certificate(signature.to_bytes().to_vec().into()));
            write_record(ledger, &Record { header, certificate, body }, &mut stream);
        }
        stream
    }

    #[test]
    fn ledger_conforms() {
        let key = SigningKey::from_bytes(&[7; 32]);
        let ledger =
            AuthorityLedger { authority: key.verifying_key(), declarations: Declarations::default() };
        let mut stream = Bytes::from(sign_chain(&key, &ledger, 3));
        let records = std::iter::from_fn(|| match cistern_ledger::parse_record(&ledger, &mut stream) {
            Ok(Parsed::Complete(record)) => Some(record),
            _ => None,
        });
        cistern_ledger::conformance::check_ledger(&ledger, &Vec::from_iter(records)).unwrap();
    }

    #[test]
    fn record_with_a_flipped_bit_in_is_certified_is_refused() {
        let key = SigningKey::from_bytes(&[7; 32]);
        let ledger =
            AuthorityLedger { authority: key.verifying_key(), declarations: Declarations::default() };
        let mut stream = sign_chain(&key, &ledger, 1);
        stream[FIXED_PREFIX_BYTES - 1] ^= 2;
        assert!(matches!(
            ledger.parse_record_prefix(&stream),
            Err(FormatError::MalformedHeader { height: 0, .. })
        ));
    }

    #[test]
    fn imported_chain_comes_back_through_rebuild() {
        cistern_cli::set_genesis_parser(parse_genesis);
        let directory = tempfile::tempdir().unwrap();
        std::env::set_current_dir(&directory).unwrap();
        let key = SigningKey::from_bytes(&[7; 32]);
        let genesis_text =
            format!("authority = \"{}\"\n[certificates]\ninterval = 49", hex::encode(key.verifying_key()));
        let stream = sign_chain(&key, &*parse_genesis(&genesis_text).unwrap().ledger, 50);
        fs::write("genesis.toml", genesis_text).unwrap();
        fs::write("chain.blocks", &stream).unwrap();
        let run_command = |arguments: &str, hooks| {
            let arguments = format!("custom_ledger {arguments} --genesis genesis.toml");
            assert_eq!(cistern_cli::run(arguments.split(' ').map(Into::into), hooks), ExitCode::SUCCESS);
        };
        run_command("import --data-dir seed chain.blocks", NodeHooks::default());

        let addresses = "--listen 127.0.0.1:0 --api 127.0.0.1:0";
        let (sender, receiver) = mpsc::channel();
        let hooks = NodeHooks {
            on_start: Some(Arc::new(move |handle| sender.send(handle).unwrap())),
            ..Default::default()
        };
        let seed_thread =
            thread::spawn(move || run_command(&format!("node --data-dir seed {addresses}"), hooks));
        let seed = receiver.recv().unwrap();
        let options = format!("--peer {} --until-height 49 --timeout-s 60", seed.get_listen_address());
        run_command(
            &format!("rebuild --data-dir data --output out {addresses} {options}"),
            NodeHooks::default(),
        );
        seed.shutdown();
        seed_thread.join().unwrap();
        assert!(fs::read("out").unwrap() == stream);
    }
}

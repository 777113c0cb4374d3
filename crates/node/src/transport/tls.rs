//! The TLS 1.3 handshake, in which both sides prove a raw ed25519 key (RFC 7250).
//!
//! rustls runs the handshake and then hands its traffic keys to [`super::record`].

use std::io;
use std::sync::Arc;

use cistern_protocol::PeerKey;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::aws_lc_rs::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs as provider};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, ClientConnection, Connection, ContentType, DigitallySignedStruct,
    DistinguishedName, Error, ServerConfig, ServerConnection, SignatureScheme, SupportedCipherSuite,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::cipher::has_aes_instructions;
use super::counters::TrafficCounters;
use super::hooks::{ByteStream, RemoteEndpoint};
use super::record::{self, RECORD_HEADER_BYTES, RecordKey};

/// Keeps a signature made with a node's key from being accepted by another TLS application.
const ALPN_PROTOCOL: &[u8] = b"cistern";

/// What precedes the 32 bytes of an ed25519 key in its SubjectPublicKeyInfo (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// What precedes the 32 bytes of an ed25519 secret key in PKCS #8 (RFC 8410).
const SECRET_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// A handshake takes under 1 KiB in each direction.
const MAX_HANDSHAKE_BYTES: usize = 16 << 10;

/// The result of a handshake.
pub(super) struct Session {
    pub(super) peer: PeerKey,
    pub(super) send_key: RecordKey,
    pub(super) receive_key: RecordKey,
    /// The size of the records that the handshake has read.
    pub(super) received_bytes: usize,
}

/// The client and server configurations of one identity.
pub struct TlsEndpoint {
    /// The configuration for outbound connections.
    pub client: Arc<ClientConfig>,
    /// The configuration for inbound connections.
    pub server: Arc<ServerConfig>,
}

impl TlsEndpoint {
    /// Creates the configurations that prove the ed25519 key `secret_key`.
    pub fn new(secret_key: &[u8; 32]) -> Result<Self, Error> {
        Self::with_cpu(secret_key, has_aes_instructions())
    }

    /// Like [`new`](Self::new). A connection uses ChaCha20 unless both sides have AES instructions, or one has only AES.
    pub fn with_cpu(secret_key: &[u8; 32], has_aes_instructions: bool) -> Result<Self, Error> {
        let mut cipher_suites = vec![TLS13_CHACHA20_POLY1305_SHA256, TLS13_AES_128_GCM_SHA256];
        if has_aes_instructions {
            cipher_suites.reverse();
        }
        Self::with_cipher_suites(secret_key, cipher_suites)
    }

    /// Like [`new`](Self::new), with `cipher_suites` in the order of preference.
    pub fn with_cipher_suites(
        secret_key: &[u8; 32],
        cipher_suites: Vec<SupportedCipherSuite>,
    ) -> Result<Self, Error> {
        let prefers_chacha = cipher_suites.first() == Some(&TLS13_CHACHA20_POLY1305_SHA256);
        let provider = Arc::new(CryptoProvider {
            cipher_suites,
            kx_groups: vec![provider::kx_group::X25519],
            ..provider::default_provider()
        });
        let verifier = Arc::new(RawKeyVerifier(provider.signature_verification_algorithms));
        let encoded_key = PrivatePkcs8KeyDer::from([SECRET_KEY_PREFIX, secret_key].concat());
        let signer = provider::sign::any_eddsa_type(&encoded_key)?;
        let public_key = signer.public_key().ok_or(Error::NoCertificatesPresented)?.to_vec();
        let identity = Arc::new(CertifiedKey::new(vec![public_key.into()], signer));

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity.clone())));
        client.alpn_protocols = vec![ALPN_PROTOCOL.to_vec()];
        client.resumption = Resumption::disabled();
        client.enable_secret_extraction = true;

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
        server.alpn_protocols = vec![ALPN_PROTOCOL.to_vec()];
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.ignore_client_order = prefers_chacha;
        server.send_tls13_tickets = 0;
        server.enable_secret_extraction = true;

        Ok(Self { client: Arc::new(client), server: Arc::new(server) })
    }

    /// Runs a handshake. It reads one record at a time, so no byte after the handshake stays in rustls.
    pub(super) async fn run_handshake(
        &self,
        stream: &mut dyn ByteStream,
        remote: RemoteEndpoint,
        counters: &TrafficCounters,
    ) -> io::Result<Session> {
        let mut connection = self.create_connection(remote).map_err(io::Error::other)?;
        let mut received_bytes = 0;
        // A dial may have started before the quota was used up.
        if counters.is_quota_used_up() {
            return Err(io::Error::other("the upload quota is used up"));
        }
        write_records(&mut connection, stream, counters).await?;
        while connection.is_handshaking() {
            let record = read_record(stream, MAX_HANDSHAKE_BYTES - received_bytes).await?;
            received_bytes += record.len();
            counters.add_downloaded(record.len());
            let result = process_record(&mut connection, &record);
            // After an error this sends the alert, which tells the peer the cause.
            let write_result = write_records(&mut connection, stream, counters).await;
            result.and(write_result)?;
        }
        extract_session(connection, received_bytes).map_err(io::Error::other)
    }

    fn create_connection(&self, remote: RemoteEndpoint) -> Result<Connection, Error> {
        if remote.is_outbound {
            let name = ServerName::from(remote.address.ip());
            Ok(ClientConnection::new(self.client.clone(), name)?.into())
        } else {
            Ok(ServerConnection::new(self.server.clone())?.into())
        }
    }
}

async fn read_record(stream: &mut dyn ByteStream, max_bytes: usize) -> io::Result<Vec<u8>> {
    let mut header = [0; RECORD_HEADER_BYTES];
    stream.read_exact(&mut header).await?;
    let record_bytes = record::get_record_bytes(&header);
    if matches!(ContentType::from(header[0]), ContentType::Unknown(_)) || record_bytes > max_bytes {
        return Err(io::Error::other(format!("not a TLS handshake of at most {MAX_HANDSHAKE_BYTES} bytes")));
    }
    let mut record = header.to_vec();
    record.resize(record_bytes, 0);
    stream.read_exact(&mut record[RECORD_HEADER_BYTES..]).await?;
    Ok(record)
}

fn process_record(connection: &mut Connection, mut record: &[u8]) -> io::Result<()> {
    while !record.is_empty() {
        if connection.read_tls(&mut record)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        connection.process_new_packets().map_err(io::Error::other)?;
    }
    Ok(())
}

async fn write_records(
    connection: &mut Connection,
    stream: &mut dyn ByteStream,
    counters: &TrafficCounters,
) -> io::Result<()> {
    let mut records = Vec::new();
    while connection.wants_write() {
        connection.write_tls(&mut records)?;
    }
    stream.write_all(&records).await?;
    counters.add_uploaded(records.len());
    stream.flush().await
}

fn extract_session(connection: Connection, received_bytes: usize) -> Result<Session, Error> {
    if connection.alpn_protocol() != Some(ALPN_PROTOCOL) {
        return Err(Error::NoApplicationProtocol);
    }
    let certificate = connection.peer_certificates().and_then(<[_]>::first);
    let peer = parse_public_key(certificate.ok_or(Error::NoCertificatesPresented)?)?;
    let secrets = connection.dangerous_extract_secrets()?;
    Ok(Session {
        peer,
        received_bytes,
        send_key: RecordKey::new(secrets.tx)?,
        receive_key: RecordKey::new(secrets.rx)?,
    })
}

fn parse_public_key(encoded_key: &[u8]) -> Result<PeerKey, Error> {
    let key = encoded_key.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|key| key.try_into().ok());
    key.map(PeerKey).ok_or(CertificateError::BadEncoding.into())
}

/// Accepts any ed25519 key whose owner signed the handshake. The protocol decides what a key may do.
#[derive(Debug)]
struct RawKeyVerifier(WebPkiSupportedAlgorithms);

/// Implements the methods that rustls's client and server verifier traits both declare.
macro_rules! implement_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            rustls::crypto::verify_tls13_signature_with_raw_key(message, &key[..].into(), signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for RawKeyVerifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_public_key(key).map(|_| ServerCertVerified::assertion())
    }

    implement_signature_verification!();
}

impl ClientCertVerifier for RawKeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_public_key(key).map(|_| ClientCertVerified::assertion())
    }

    implement_signature_verification!();
}

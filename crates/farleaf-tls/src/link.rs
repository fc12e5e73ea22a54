//! The TLS settings of the links to memory servers, which use raw public keys (RFC 7250).

use std::io;
use std::net::Ipv4Addr;
use std::sync::{Arc, LazyLock};

use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::Ed25519KeyPair;
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::{default_provider, sign::any_eddsa_type};
use rustls::crypto::{CryptoProvider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CipherSuite, ClientConfig, ClientConnection, DigitallySignedStruct, Error, PeerIncompatible,
    ServerConfig, SignatureScheme,
};

use crate::acceptor::TlsAcceptor;
use crate::codec::TlsCodec;

/// Returns the default algorithms, with the fastest cipher first.
pub(crate) fn create_provider() -> Arc<CryptoProvider> {
    let mut provider = default_provider();
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

impl TlsAcceptor {
    /// Returns the settings of a memory server, with a new random key.
    pub fn for_links() -> io::Result<Self> {
        let document = Ed25519KeyPair::generate_pkcs8(&SystemRandom::new())
            .map_err(|_| io::Error::other("cannot generate a TLS key"))?;
        let key = any_eddsa_type(&document.as_ref().into()).map_err(io::Error::other)?;
        let public_key = key.public_key().expect("an Ed25519 key has a public key").to_vec();
        let key = Arc::new(CertifiedKey::new(vec![public_key.into()], key));
        let mut config = ServerConfig::builder_with_provider(create_provider())
            .with_protocol_versions(&[&TLS13])
            .map_err(io::Error::other)?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        config.send_tls13_tickets = 0;
        Ok(Self(Arc::new(config)))
    }
}

impl TlsCodec {
    /// Starts a session with a memory server. The caller must authenticate that server by the
    /// [channel binding](TlsCodec::get_channel_binding).
    pub fn connect_link() -> Self {
        static CONFIG: LazyLock<Arc<ClientConfig>> = LazyLock::new(|| {
            let mut config = ClientConfig::builder_with_provider(create_provider())
                .with_protocol_versions(&[&TLS13])
                .expect("the provider supports TLS 1.3")
                .dangerous()
                .with_custom_certificate_verifier(Arc::new(RawKeyVerifier(create_provider())))
                .with_no_client_auth();
            config.resumption = Resumption::disabled();
            Arc::new(config)
        });
        let connection = ClientConnection::new(CONFIG.clone(), Ipv4Addr::UNSPECIFIED.into());
        Self::new(connection.expect("the settings are valid"))
    }
}

/// Accepts any public key whose private key has signed the handshake.
#[derive(Debug)]
struct RawKeyVerifier(Arc<CryptoProvider>);

impl ServerCertVerifier for RawKeyVerifier {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        key: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &self.0.signature_verification_algorithms;
        verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}

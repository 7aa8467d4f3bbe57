//! The one set of algorithms that Cairn speaks: X25519, Ed25519 and AES-128-GCM.
//!
//! The primitives are aws-lc's, but every random byte comes from the kernel. aws-lc's own generator gathers
//! CPU jitter at first use, which takes longer than the whole of a small backup.

use std::sync::Arc;

use aws_lc_rs::agreement::{self, PrivateKey, PublicKey, UnparsedPublicKey, X25519};
use rustls::{
    Error, NamedGroup, PeerMisbehaved,
    crypto::{
        ActiveKeyExchange, CryptoProvider, GetRandomFailed, SecureRandom, SharedSecret, SupportedKxGroup,
        aws_lc_rs::{cipher_suite::TLS13_AES_128_GCM_SHA256, default_provider},
    },
};

pub(crate) fn provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![&KernelSeeded],
        secure_random: &KernelSeeded,
        ..default_provider()
    })
}

#[derive(Debug)]
struct KernelSeeded;

impl SecureRandom for KernelSeeded {
    fn fill(&self, bytes: &mut [u8]) -> Result<(), GetRandomFailed> {
        getrandom::fill(bytes).map_err(|_| GetRandomFailed)
    }
}

impl SupportedKxGroup for KernelSeeded {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let mut secret = [0; 32];
        self.fill(&mut secret)?;
        let private = PrivateKey::from_private_key(&X25519, &secret).map_err(|_| GetRandomFailed)?;
        let public = private.compute_public_key().map_err(|_| GetRandomFailed)?;
        Ok(Box::new(Exchange { private, public }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

struct Exchange {
    private: PrivateKey,
    public: PublicKey,
}

impl ActiveKeyExchange for Exchange {
    fn complete(self: Box<Self>, peer_key: &[u8]) -> Result<SharedSecret, Error> {
        let peer_key = UnparsedPublicKey::new(&X25519, peer_key);
        agreement::agree(&self.private, peer_key, PeerMisbehaved::InvalidKeyShare.into(), |secret| {
            Ok(secret.into())
        })
    }

    fn pub_key(&self) -> &[u8] {
        self.public.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[test]
fn a_key_share_of_small_order_or_the_wrong_length_is_refused() {
    let complete = |peer_key: &[u8]| KernelSeeded.start().unwrap().complete(peer_key).err();
    assert_eq!(complete(KernelSeeded.start().unwrap().pub_key()), None);
    // Either point would make the shared secret all zeros.
    let one: [u8; 32] = std::array::from_fn(|at| (at == 0).into());
    for peer_key in [&[0; 32][..], &one, &[9; 31], &[9; 33]] {
        assert_eq!(complete(peer_key), Some(PeerMisbehaved::InvalidKeyShare.into()));
    }
}

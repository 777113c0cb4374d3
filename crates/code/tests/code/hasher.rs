//! The droplet hashes of slices, computed from the bodies in stripes.

use cistern_code::{BufferPool, DropletId, LayoutError, ProvenBody, SliceHasher, hash_droplets};

use crate::fixture::{TestEpoch, generate_body};

#[test]
fn striped_hashes_are_those_of_the_whole_droplets() {
    const SLICES: [u32; 3] = [0, 7, 1023];
    let small_lengths = Vec::from_iter((1..400).map(|index| index * 7 % 300));
    let cases: [(bool, u16, &[usize]); 4] = [
        (false, 32, &[300_000, 0, 1, 450_000, 70_000]),
        (false, 64, &[500, 20]),
        (false, 16, &small_lengths),
        (true, 16, &[9000, 0, 20_000, 3, 17_000, 12_345]),
    ];
    for (is_flat, symbol_count, lengths) in cases {
        let bodies = (0..).zip(lengths).map(|(seed, &length)| generate_body(seed, length));
        let epoch = TestEpoch::new(is_flat, symbol_count, bodies.collect());
        let expected = SLICES.map(|slice| {
            hash_droplets(&Vec::from_iter(
                DropletId::list_slice(slice).map(|droplet| epoch.compute_droplet(droplet)),
            ))
        });
        for max_stripe_bytes in [0, 200_000, usize::MAX] {
            let mut hasher = SliceHasher::new(epoch.layout.clone());
            for (height, body) in (0..).zip(&epoch.bodies) {
                hasher.add_body(&ProvenBody::new(&epoch.layout, height, body).unwrap());
            }
            let mut read_bytes = 0;
            let hashes =
                hasher.finish(&SLICES, max_stripe_bytes, &BufferPool::new(), |height, offset, output| {
                    output.copy_from_slice(&epoch.bodies[height as usize][offset as usize..][..output.len()]);
                    read_bytes += output.len();
                    Ok::<_, LayoutError>(())
                });
            assert!(
                hashes.unwrap().iter().eq(expected.iter().map(Vec::as_slice)),
                "{lengths:?}, {max_stripe_bytes}"
            );
            assert_eq!(read_bytes, lengths.iter().sum::<usize>());
        }
    }
}

#[test]
fn hashes_need_every_body() {
    let hasher = SliceHasher::new(TestEpoch::from_lengths(16, &[500, 20]).layout);
    let result = hasher.finish(&[0], 0, &BufferPool::new(), |_, _, _| Ok(()));
    assert!(matches!(result, Err(LayoutError::MissingBody { height: 0 })));
}

#[test]
fn bit_that_differs_from_the_verified_body_is_an_error() {
    let epoch = TestEpoch::from_lengths(16, &[30_000, 20, 45_000]);
    for (flipped_height, flipped_offset) in [(0, 0), (0, 29_999), (1, 7), (2, 20_000), (2, 44_999)] {
        for max_stripe_bytes in [0, usize::MAX] {
            let mut hasher = SliceHasher::new(epoch.layout.clone());
            for (height, body) in (0..).zip(&epoch.bodies) {
                hasher.add_body(&ProvenBody::new(&epoch.layout, height, body).unwrap());
            }
            let mut bodies = Vec::from_iter(epoch.bodies.iter().map(|body| body.to_vec()));
            bodies[flipped_height][flipped_offset] ^= 1;
            let result =
                hasher.finish(&[0], max_stripe_bytes, &BufferPool::new(), |height, offset, output| {
                    output.copy_from_slice(&bodies[height as usize][offset as usize..][..output.len()]);
                    Ok(())
                });
            assert!(
                matches!(result, Err(LayoutError::InconsistentRead { heights }) if heights == (0..3)),
                "height {flipped_height}, offset {flipped_offset}, max_stripe_bytes {max_stripe_bytes}"
            );
        }
    }
}

use super::*;

/// Three blocks and a bit.
const LEN: u64 = 3 * BLOCK_BYTES as u64 + 9;

/// A data chunk with the blocks 1, 2 and 3, a layer that has those after a hole, and a layer that zeroes the 2.
fn chain() -> [Chunk; 3] {
    let data = Chunk::data(&KEYS, [1, 2, 3].map(|byte| [byte; BLOCK_BYTES]).concat().into());
    let (mut bottom, mut top) = (Layer::empty(LEN), Layer::empty(LEN));
    bottom.map.chunks.push(BlockChunk { reference: data.reference, blocks: 3, sweep: Sweep::default() });
    bottom.map.slots[1..].copy_from_slice(&[0, 1, 2].map(|block| Slot::Data { chunk: 0, block }));
    bottom.prints.fill(*b"printed.");
    let bottom = bottom.encode(&KEYS);
    (top.below, top.map.slots[2]) = (Some(Below { node: bottom.reference, depth: 0 }), Slot::Zeros);
    [data, bottom, top.encode(&KEYS)]
}

fn read([data, bottom, top]: &[Chunk; 3]) -> Result<Vec<u8>> {
    let (mut ahead, mut bytes) = (Extent { len: LEN, chunk: Some(top.reference) }.parts(top)?, Vec::new());
    while !ahead.is_empty() {
        match ahead.remove(0) {
            region if region.node().is_some() => ahead = region.parts(bottom)?,
            Region { len, chunk: None, .. } => bytes.extend(vec![0; len as usize]),
            region => {
                bytes.extend_from_slice(&region.bytes(&KEYS, &mut std::iter::repeat(Ok(data.clone())))?)
            }
        }
    }
    Ok(bytes)
}

#[test]
fn golden_layers_give_back_their_blocks() {
    let chain @ [_, bottom, top] = &chain();
    assert_eq!(
        bottom.content,
        b"\x01L\x00\x01\x03\x02\x01\x00\x03\x02\x00\x00\x18printed.printed.printed."[..]
    );
    assert_eq!(top.content, b"\x01L\x01\x00\x03\x02\x00\x01\x01\x01\x00\x00"[..]);
    assert_eq!(read(chain).unwrap(), [0, 1, 0, 3].map(|byte| [byte; BLOCK_BYTES]).concat()[..LEN as usize]);

    let (mut builder, mut nodes) = (ImageBuilder::default(), Vec::new());
    let last = Span { extent: Extent { len: LEN, chunk: Some(top.reference) }, zeros_hash: 7 };
    let sections = [Extent { len: SECTION_BYTES, chunk: None }.into(), last];
    sections.into_iter().for_each(|section| builder.push(&KEYS, section, &mut nodes));
    let image = builder.finish(&KEYS, &mut nodes).unwrap();
    assert_eq!(nodes[0].content, b"\x01S\x02\x80\x80\x80\x02\x00\x89\x60\x01\x07"[..]);
    assert_eq!(Span::parts(&nodes[0], image.len).unwrap(), sections);
    assert!(Span::parts(&nodes[0], image.len + 1).is_err());
}

#[test]
fn a_golden_layer_with_a_sweep_gives_back_that_and_the_same_blocks() {
    for (sweep, byte) in [(Sweep::InWeek(7), 7), (Sweep::Unplanned, 8)] {
        let plain @ [data, bottom, top] = &chain();
        let mut layer = Layer::decode(bottom, LEN, None).unwrap();
        layer.map.chunks[0].sweep = sweep;
        let mut swept = layer.encode(&KEYS);
        assert_eq!(swept.content, [b"\x02W", &bottom.content[2..], &[1, byte]].concat());
        assert_eq!(Layer::decode(&swept, LEN, None).unwrap(), layer);
        assert_eq!(read(&[data.clone(), swept.clone(), top.clone()]), read(plain));
        swept.content = [b"\x02W", &bottom.content[2..], &[0]].concat().into();
        assert!(Layer::decode(&swept, LEN, None).is_err());
    }
}

#[test]
fn a_malformed_layer_gives_an_error_or_the_right_length_and_never_an_endless_chain() {
    let sound = chain();
    for (layer, place) in (1..3).flat_map(|layer| (0..12).map(move |place| (layer, place))) {
        for byte in [0, 1, 2, 3, 4, 127, 255] {
            let (mut chain, mut content) = (sound.clone(), sound[layer].content.to_vec());
            content[place] = byte;
            chain[layer].content = content.into();
            assert_eq!(read(&chain).map_or(LEN, |bytes| bytes.len() as u64), LEN);
        }
    }
    let [data, _, top] = sound;
    assert!(read(&[data, top.clone(), top]).is_err());
}

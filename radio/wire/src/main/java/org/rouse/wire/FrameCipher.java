package org.rouse.wire;

import java.util.Arrays;
import java.util.Optional;
import javax.crypto.SecretKey;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.engines.AESEngine;
import org.bouncycastle.crypto.modes.CCMBlockCipher;
import org.bouncycastle.crypto.modes.CCMModeCipher;
import org.bouncycastle.crypto.params.AEADParameters;
import org.bouncycastle.crypto.params.KeyParameter;

/** AES-128-CCM with a 13-byte nonce and a 4-byte tag, as IEEE 802.15.4 radios have in hardware. */
final class FrameCipher {
    static final byte[] NOTHING = {};

    static final int TAG_BYTES = 4;

    private final KeyParameter key;

    FrameCipher(SecretKey key) {
        this.key = new KeyParameter(key.getEncoded());
    }

    /**
     * @param clear stays readable at the start of the payload; the caller puts it in the nonce
     * @param unsent is covered by the tag, so the receiver must know it to open the frame
     */
    Frame seal(byte[] nonce, long source, long counter, byte[] clear, byte[] plain, byte[] unsent) {
        ByteReader sealed = new ByteReader(encrypt(nonce, plain, unsent));
        byte[] payload =
                new ByteWriter().bytes(clear).bytes(sealed.bytes(plain.length)).toArray();
        return new Frame(source, counter, (int) sealed.fixed(TAG_BYTES), payload);
    }

    Optional<byte[]> open(byte[] nonce, Frame frame, int clearBytes, byte[] unsent) {
        byte[] secret = Arrays.copyOfRange(frame.payload(), clearBytes, frame.payloadBytes());
        try {
            return Optional.of(run(
                    false,
                    nonce,
                    new ByteWriter().bytes(secret).fixed(frame.tag(), TAG_BYTES).toArray(),
                    unsent));
        } catch (InvalidCipherTextException forged) {
            return Optional.empty();
        }
    }

    /** Encrypts or decrypts with no tag. CCM works in counter mode, which undoes itself. */
    byte[] mask(byte[] nonce, byte[] input) {
        return Arrays.copyOf(encrypt(nonce, input, NOTHING), input.length);
    }

    /** It only authenticates, so its nonce may come again with other bytes. */
    int tag(byte[] nonce, byte[] covered) {
        return (int) new ByteReader(encrypt(nonce, NOTHING, covered)).fixed(TAG_BYTES);
    }

    private byte[] encrypt(byte[] nonce, byte[] input, byte[] unsent) {
        try {
            return run(true, nonce, input, unsent);
        } catch (InvalidCipherTextException e) {
            throw new IllegalStateException("sealing checks no tag", e);
        }
    }

    private byte[] run(boolean sealing, byte[] nonce, byte[] input, byte[] unsent) throws InvalidCipherTextException {
        CCMModeCipher ccm = CCMBlockCipher.newInstance(AESEngine.newInstance());
        ccm.init(sealing, new AEADParameters(key, TAG_BYTES * 8, nonce, unsent));
        byte[] output = new byte[ccm.getOutputSize(input.length)];
        ccm.doFinal(output, ccm.processBytes(input, 0, input.length, output, 0));
        return output;
    }
}

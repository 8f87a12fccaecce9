package org.rouse.wire;

import java.util.Arrays;
import java.util.Optional;
import javax.crypto.SecretKey;
import org.bouncycastle.crypto.BlockCipher;
import org.bouncycastle.crypto.CipherParameters;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.engines.AESEngine;
import org.bouncycastle.crypto.modes.CCMBlockCipher;
import org.bouncycastle.crypto.modes.CCMModeCipher;
import org.bouncycastle.crypto.modes.CTRModeCipher;
import org.bouncycastle.crypto.modes.SICBlockCipher;
import org.bouncycastle.crypto.params.AEADParameters;
import org.bouncycastle.crypto.params.KeyParameter;
import org.bouncycastle.crypto.params.ParametersWithIV;

/** AES-128-CCM with a 13-byte nonce and a 4-byte tag, as IEEE 802.15.4 radios have in hardware. */
final class FrameCipher {
    static final byte[] NOTHING = {};

    static final int TAG_BYTES = 4;

    private static final int BLOCK_BYTES = 16;
    private static final int NONCE_BYTES = 13;

    private final KeyedAes aes;

    FrameCipher(SecretKey key) {
        aes = new KeyedAes(key);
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
        // RFC 3610's first counter block: the counter's width less one, the nonce, and a counter of one.
        byte[] counter = new byte[BLOCK_BYTES];
        counter[0] = BLOCK_BYTES - NONCE_BYTES - 2;
        System.arraycopy(nonce, 0, counter, 1, NONCE_BYTES);
        counter[BLOCK_BYTES - 1] = 1;
        CTRModeCipher ctr = SICBlockCipher.newInstance(aes);
        ctr.init(true, new ParametersWithIV(null, counter));
        byte[] output = new byte[input.length];
        ctr.processBytes(input, 0, input.length, output, 0);
        return output;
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
        CCMModeCipher ccm = CCMBlockCipher.newInstance(aes);
        ccm.init(sealing, new AEADParameters(aes.key, TAG_BYTES * 8, nonce, unsent));
        byte[] output = new byte[ccm.getOutputSize(input.length)];
        ccm.doFinal(output, ccm.processBytes(input, 0, input.length, output, 0));
        return output;
    }

    /** AES whose key schedule is made once. The library's CCM would make it twice for each frame, and only ever encrypts with it. */
    private static final class KeyedAes implements BlockCipher {
        private final BlockCipher engine = AESEngine.newInstance();

        private final KeyParameter key;

        KeyedAes(SecretKey secret) {
            key = new KeyParameter(secret.getEncoded());
            engine.init(true, key);
        }

        @Override
        public void init(boolean encrypts, CipherParameters given) {
            if (!encrypts || !key.equals(given)) {
                throw new IllegalArgumentException("this cipher only encrypts, with the key that it has");
            }
        }

        @Override
        public String getAlgorithmName() {
            return engine.getAlgorithmName();
        }

        @Override
        public int getBlockSize() {
            return BLOCK_BYTES;
        }

        @Override
        public int processBlock(byte[] in, int inOffset, byte[] out, int outOffset) {
            return engine.processBlock(in, inOffset, out, outOffset);
        }

        @Override
        public void reset() {}
    }
}

#include "net/record_layer.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <random>

#include "base/error.h"
#include "net/tls_handshake.h"

namespace prefixsort {
namespace {

void shake_hands(TlsHandshake& dialer, TlsHandshake& listener) {
  std::string wire;
  for (TlsHandshake* end : {&dialer, &listener, &dialer, &listener}) {
    const std::string received = std::exchange(wire, {});
    std::string_view input = received;
    end->advance(input, wire);
  }
}

std::string open_all(RecordLayer& session, std::string_view wire, size_t piece_bytes) {
  std::string text;
  for (size_t at = 0; at < wire.size(); at += piece_bytes)
    for (std::string_view piece = wire.substr(at, piece_bytes); !piece.empty();) text += session.open(piece);
  return text;
}

TEST(RecordLayer, TalksToOpenSslsOwnRecords) {
  TlsHandshake dialer(Role::kDialer, std::string(32, 'k'));
  TlsHandshake listener(Role::kListener, std::string(32, 'k'));
  shake_hands(dialer, listener);
  RecordLayer session = dialer.make_records(3);
  SSL* ssl = listener.native();
  SSL_set_bio(ssl, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  std::mt19937_64 random(4);
  size_t overhead_bytes = 0;
  for (int round = 0; round < 600; ++round) {
    const std::string text(round == 0 ? kRecordBytes : 1 + (random() % kRecordBytes),
                           static_cast<char>(round));
    const auto size = static_cast<int>(text.size());
    std::string wire;
    session.seal({}, text, wire);
    overhead_bytes += wire.size() - text.size();
    BIO_write(SSL_get_rbio(ssl), wire.data(), static_cast<int>(wire.size()));
    std::string read(text.size(), '\0');
    ASSERT_EQ(SSL_read(ssl, read.data(), size), size);
    ASSERT_TRUE(read == text);

    if (round % 300 == 299) SSL_key_update(ssl, SSL_KEY_UPDATE_NOT_REQUESTED);
    ASSERT_EQ(SSL_write(ssl, text.data(), size), size);
    wire.resize(BIO_ctrl_pending(SSL_get_wbio(ssl)));
    BIO_read(SSL_get_wbio(ssl), wire.data(), static_cast<int>(wire.size()));
    ASSERT_TRUE(open_all(session, wire, size_t{1} << (random() % 16)) == text);
  }
  EXPECT_EQ(overhead_bytes, (600 * kRecordOverheadBytes) + (199 * (kRecordOverheadBytes + 5)))
      << "every third record comes under a new key";
}

TEST(RecordLayer, AnotherKeyFailsTheHandshake) {
  TlsHandshake dialer(Role::kDialer, std::string(32, 'k'));
  TlsHandshake listener(Role::kListener, std::string(32, 'l'));
  EXPECT_THROW(shake_hands(dialer, listener), Error);
}

// A reader that waited for more than will come would stall until its next tick.
TEST(RecordLayer, KnowsHowManyBytesAreMissingAtLeast) {
  const std::string forth(32, '1');
  const std::string back(32, '2');
  for (const uint64_t records_per_key : {uint64_t{1}, RecordLayer::kRecordsPerKey}) {
    RecordLayer sender(forth, back, records_per_key);
    RecordLayer receiver(back, forth);
    std::string wire;
    size_t text_bytes = 0;
    for (const size_t bytes : {kRecordBytes, kRecordBytes, size_t{100}}) {
      sender.seal({}, std::string(bytes, 'x'), wire);
      text_bytes += bytes;
    }
    for (size_t at = 0; at < wire.size(); ++at) {
      ASSERT_LE(receiver.missing_bytes(text_bytes), wire.size() - at);
      if (records_per_key > 1) ASSERT_EQ(receiver.missing_bytes(text_bytes), wire.size() - at);
      text_bytes -= open_all(receiver, std::string_view(wire).substr(at, 1), 1).size();
    }
    EXPECT_EQ(receiver.missing_bytes(0), 0);
  }
}

TEST(RecordLayer, DamagedAndRepeatedRecordsAreRefused) {
  const std::string forth(32, '1');
  const std::string back(32, '2');
  std::string record;
  RecordLayer(forth, back).seal("some ", "text", record);
  for (size_t bit = 0; bit < record.size() * 8; ++bit) {
    // Enough follows for any damaged size to be reached.
    std::string wire = record + std::string(kRecordBytes + kRecordOverheadBytes, '\0');
    wire[bit / 8] = static_cast<char>(wire[bit / 8] ^ (1 << (bit % 8)));
    std::string_view input = wire;
    EXPECT_THROW(RecordLayer(back, forth).open(input), Error) << bit;
  }
  RecordLayer receiver(back, forth);
  EXPECT_EQ(open_all(receiver, record, 1), "some text");
  EXPECT_THROW(open_all(receiver, record, 1), Error);
}

}  // namespace
}  // namespace prefixsort

#include "leader/tables/takedowns.h"

#include "leader/test_records.h"

namespace prefixsort {
namespace {

class TakedownsTest : public RecordsTest {
 protected:
  void put_piece(uint64_t request, uint64_t number, const std::string& bytes) {
    pb::TakedownPiece piece;
    piece.set_bytes(bytes);
    records_.write(Records::Change().put(Records::piece_kind(request), number, piece), {});
  }
};

TEST_F(TakedownsTest, OnlyThePiecesOfAListThatBrokeOffAreFreed) {
  const std::string bytes = HiddenKeys::to_message({"a", "b"}, {"c"}).SerializeAsString();
  pb::Takedown takedown;
  takedown.set_id(1);
  takedown.set_request(1);
  takedown.set_pieces(2);
  put_piece(1, 0, bytes.substr(0, 5));
  EXPECT_THROW(records_.hidden_of(takedown), Error);
  put_piece(1, 1, bytes.substr(5));
  records_.write(Records::Change().put("takedown", 1, takedown), {});

  PieceSweeper sweeper;
  put_piece(2, 0, "broke off");
  for (int64_t minute = 0; minute < 15; ++minute) {
    put_piece(3, minute, "slow");
    sweeper.sweep(records_, minute * 60'000);
    EXPECT_EQ(records_.has(Records::piece_kind(2), 0), minute <= 10);
  }
  EXPECT_EQ(records_.jobs_with(Records::piece_kind(3)).size(), 15);
  EXPECT_EQ(records_.hidden_of(takedown).SerializeAsString(), bytes);
}

}  // namespace
}  // namespace prefixsort

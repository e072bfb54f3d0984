#include "exchange/training.h"

#include "exchange/test_exchange.h"

namespace prefixsort {
namespace {

TEST(Training, TwoSharesGiveTheModelsThatOneCallDoes) {
  std::mt19937_64 random(1);
  Origins origins(1);
  for (int left = 40'000; left > 0; --left)
    ++origins[0]
             [fmt::format("{:x}/some/shared/path/{}?tail={}", random() % 1'000'000'007, random(), random())];
  const TestExchange exchange(origins, 1);
  const auto train = [&](pb::TrainModels::Share share) {
    pb::TrainModels request;
    request.set_max_bytes(32 << 10);
    request.set_share(share);
    return train_models(exchange.sources[0], request, 1 << 20);
  };
  const pb::Models all = train(pb::TrainModels::ALL);
  ASSERT_FALSE(all.whole_keys() || all.heads().empty() || all.tails().empty());
  const pb::Models rest = train(pb::TrainModels::ALL_BUT_HEADS);
  EXPECT_TRUE(rest.heads().empty() && rest.tails() == all.tails());
  const pb::Models heads = train(pb::TrainModels::HEADS);
  EXPECT_TRUE(heads.tails().empty() && heads.heads() == all.heads());
}

}  // namespace
}  // namespace prefixsort

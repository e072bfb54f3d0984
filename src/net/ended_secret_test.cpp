#include <gtest/gtest.h>

#include "net/test_nodes.h"

namespace prefixsort {
namespace {

TEST(EndedSecretTest, OnlyTheConnectionsThatWereMadeWithItAreClosed) {
  std::atomic<bool> is_ended = false;
  NetworkOptions options = test_options(1, true);
  options.secrets = [&] {
    return is_ended ? std::vector<std::string>{"new"} : std::vector<std::string>{"new", "old"};
  };
  Network server(options);
  server.serve(echo);
  const auto showing = [&](const char* secret) {
    NetworkOptions caller = test_options(0, true, server.port());
    caller.secrets = [secret] { return std::vector<std::string>{secret}; };
    return caller;
  };
  Network with_old(showing("old"));
  Network with_new(showing("new"));
  EXPECT_EQ(with_old.call(1, "a", {}).body + with_new.call(1, "b", {}).body, "ab");

  is_ended = true;
  ASSERT_TRUE(eventually([&] { return with_old.statistics().connections == 0; }));
  EXPECT_TRUE(start_call(with_old, 1, "a").get().refused);
  EXPECT_EQ(with_new.statistics().connections, 1U);
}

TEST(EndedSecretTest, OnlyAListenerThatHasHadItSaysThatItHasEnded) {
  for (const bool tls : {false, true}) {
    NetworkOptions options = test_options(1, tls);
    options.ended_secrets = [] { return std::vector<std::string>{"old"}; };
    Network server(options);
    server.serve(echo);
    for (const std::string secret : {"old", "foreign"}) {
      NetworkOptions caller = test_options(0, tls, server.port());
      caller.secrets = [secret] { return std::vector{secret}; };
      Network network(caller);
      const Reply reply = start_call(network, 1, "a").get();
      EXPECT_TRUE(reply.refused);
      EXPECT_EQ(reply.has_ended_secret, secret == "old");
    }
  }
}

}  // namespace
}  // namespace prefixsort

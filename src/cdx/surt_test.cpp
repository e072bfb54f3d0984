#include "cdx/surt.h"

#include <gtest/gtest.h>

#include "cdx/punycode.h"

namespace prefixsort {
namespace {

TEST(Surt, Canonicalises) {
  const std::string id(32, 'A');
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"example.org", "org,example)/"},
      {" HTTP://www.Example.org:80/A/../B/?z=1&a=2#top\n", "org,example)/b?a=2&z=1"},
      {"https://user:word@www12.a.example.org.:443", "org,example,a)/"},
      {"https://example.org:80/", "org,example:80)/"},
      {"example.org:8080/a", "org,example:8080)/a"},
      {"//example.org/a", "org,example)/a"},
      {"http:/example.org/a", "org,example)/a"},
      {"http://https://example.org/a", "org,example)/a"},
      {"ftp://example.org/a//b/./c/", "org,example)/a/b/c"},
      {"example.org/../a", "org,example)/../a"},
      {"example.org/?", "org,example)/"},
      {"example.org?b&a=2&a=1&a-b=0", "org,example)/?a=1&a=2&a-b=0&b"},
      {"example.org/go?to=http://a.org/", "org,example)/go?to=http://a.org/"},
      {"example.org/%7Ea%2520b c%23/100%", "org,example)/~a%20b%20c%23/100%25"},
      {"example.org/Å", "org,example)/%c3%85"},
      {"example.org/a?PHPSESSID=" + id, "org,example)/a"},
      {"example.org/a?sid=" + id + "&b=1", "org,example)/a?b=1"},
      {"example.org/a?b=1&jsessionid=" + id, "org,example)/a?&b=1"},
      {"example.org/(S(" + id.substr(8) + "))/a.aspx", "org,example)/a.aspx"},
      {"http://192.0.2.7/", "7,2,0,192)/"},
      {"http://3221225991/", "7,2,0,192)/"},
      {"http://[2001:db8::1]:8080/", "2001:db8::1:8080)/"},
      {"http://%5B2001:db8::1%5d:8080/", "2001:db8::1:8080)/"},
      {"http://7516193287/", "7,2,0,192)/"},
      {"http://Bu\u0308cher\u3002example/", "example,xn--bcher-kva)/"},
      {"http://\uff57ww.Stra\u00dfe.o\u00adrg/", "org,xn--strae-oqa)/"},
      {"http://BÜcher.example/", "example,xn--bcher-kva)/"},
      {"dns:example.org", "dns:example.org"},
  };
  for (const auto& [url, key] : cases) EXPECT_EQ(to_surt(url), key) << url;
}

TEST(Punycode, GivesTheSamplesOfRfc3492) {
  EXPECT_EQ(to_punycode("他们为什么不说中文"), "xn--ihqwcrb4cv8a8dqg056pqjye");
  EXPECT_EQ(to_punycode("почемужеонинеговорятпорусски"), "xn--b1abfaaepdrnnbgefbadotcwatmq2g4l");
  EXPECT_EQ(to_punycode("そのスピードで"), "xn--d9juau41awczczp");
  EXPECT_EQ(to_punycode("a\xff"), "a\xff");
}

}  // namespace
}  // namespace prefixsort

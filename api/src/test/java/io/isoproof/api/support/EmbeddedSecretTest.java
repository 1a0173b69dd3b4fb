package io.isoproof.api.support;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EmbeddedSecretTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sslmode=require&sslpassword=0nly-me&sslkey=/key",
        "PASSWORD=0nly-me",
        "authToken=0nly-me",
        "token=0nly-me",
        "VAULT_TOKEN=0nly-me",
        "DB_PASS=0nly-me",
        "Server=db;Pwd=0nly-me",
        "Pwd=0nly-me",
        "Server=db; Pwd=0nly-me",
        "UID=tester; PWD=0nly-me",
        "client --connect 'pwd=0nly-me'",
        "AccountKey=0nly-me",
        "trustStorePassword=0nly-me",
        "credentialType=AWS-IAM&secretKey=0nly-me",
        "authMechanismProperties=AWS_SESSION_TOKEN:0nly-me",
        "--tlsCertificateKeyFilePassword 0nly-me --quiet",
        "--wsrep-sst-auth=0nly-me",
        "--file-key-management-filekey=0nly-me",
        "MYSQL_PWD='0nly-me' exec client",
        "{\"user\": \"tester\", \"password\": \"0nly-me\"}",
        "exec client postgresql://tester:0nly-me@db:5432/scratch"
      })
  void findsALiteralSecret(String text) {
    assertThat(EmbeddedSecret.findSecrets(text))
        .map(EmbeddedSecret::value)
        .containsExactly("0nly-me");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sslmode=verify-full&sslkey=/etc/secret/key.pk8&sslpassword=&ssl=true",
        "--password_encryption=md5 --password-file /run/secret --validate-password=OFF",
        "--default-authentication-plugin=mysql_native_password --port 1",
        "psql --no-password scratch",
        "PGPASSWORD= exec client",
        "PGPASSWORD=; client --password=''",
        "cd /data; PWD=/data cassandra -Dcassandra.initial_token=42",
        "etcd --initial-cluster-token test --listen-peer-urls http://host:2380",
        "redis-server --requirepass \"$ISOPROOF_PASSWORD\"",
        "PGPASSWORD=$(cat file) client redis://tester:${password}@db",
        "PATH=$PWD:bin:${PWD:-tmp} OLDPWD=data PWD=\"$directory\" server",
        "printf 'password=%s' \"$1\"",
        "run --volume /etc/passwd:/etc/passwd --volume $PWD:/data"
      })
  void ignoresReferencesSwitchesAndOtherParameters(String text) {
    assertThat(EmbeddedSecret.findSecrets(text)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '~',
      textBlock =
          """
          export DB_PASSWORD=0nly-me; exec server => 0nly-me
          DB_PASSWORD=0nly,me;exec server => 0nly,me
          (DB_PASSWORD=0nly-me)|tee => 0nly-me
          PASSWORD=abc;exec server => abc
          server --password abc>log => abc
          password=0nly;me&user=tester => 0nly;me
          password=first;token=0nly-me => 0nly-me
          URL='host=db password=0n&ly-me sslmode=require' => 0n&ly-me
          URL='Server=db;Password=0n&ly-me;Pooling=true' => 0n&ly-me
          URL='Server=db;Password=0n ly-me;Pooling=true' => 0n ly-me
          {password: 0nly-me, user: tester} => 0nly-me
          --password "0nly me & you" --quiet => 0nly me & you
          --password 'it'\\''s me' => it's me
          PASSWORD 'x' password='it''s me' => it's me
          {"password": "0nly \\"me"} => 0nly "me
          PASSWORD=0nly\\ me server => 0nly me
          sh -c "PASSWORD=\\"0nly me\\" server" => 0nly me
          sh -c 'PASSWORD=0nly-me' && echo 'done' => 0nly-me
          docker run -e "PASSWORD=0nly me" image => 0nly me
          postgresql://tester:0nly%40me@db => 0nly@me
          """)
  void findsTheValueThatTheProgramReceives(String text, String expectedValue) {
    assertThat(EmbeddedSecret.findSecrets(text)).map(EmbeddedSecret::value).contains(expectedValue);
  }

  @Test
  void shortPrefixIsASecretOnlyAtTheEndOfAWord() {
    assertThat(EmbeddedSecret.findSecrets("DB_PASSWORD=e,Xk29fjQw exec server"))
        .map(EmbeddedSecret::value)
        .containsExactly("e,Xk29fjQw");
    assertThat(EmbeddedSecret.findSecrets("db?password=e;Xk29fjQw&ssl=true"))
        .map(EmbeddedSecret::value)
        .containsExactly("e;Xk29fjQw");
    assertThat(EmbeddedSecret.findSecrets("DB_PASSWORD=abc; exec server"))
        .map(EmbeddedSecret::value)
        .contains("abc");
  }
}

package org.rouse.openapi;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.LinkedHashMap;
import java.util.Map;
import org.openapitools.client.ApiClient;
import org.openapitools.client.ApiException;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.AcknowledgeAlarmRequest;
import org.openapitools.client.model.Answer;
import org.openapitools.client.model.CompareRequest;
import org.openapitools.client.model.DisableRuleRequest;
import org.openapitools.client.model.SettingChange;
import org.openapitools.client.model.Site;
import org.openapitools.client.model.Token;
import org.openapitools.client.model.Transaction;

/**
 * Uses a demo through the generated client alone, and prints the answers as one JSON object. A field that the description
 * lacks is an error. Its arguments are a coordinator's URL and the token's file.
 */
public final class Tour {
    private static final String FAN = "b01/c01/lab-2/fan";

    private Tour() {}

    public static void main(String[] arguments) throws ApiException, IOException {
        String token = Files.readString(Path.of(arguments[1])).strip();
        ApiClient client = new ApiClient().setRequestInterceptor(call -> call.header("Authorization", "Bearer " + token));
        ObjectMapper json = client.getObjectMapper().enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
        client.setObjectMapper(json).updateBaseUri(arguments[0]);
        DefaultApi api = new DefaultApi(client);
        Map<String, Object> seen = new LinkedHashMap<>();

        Answer answer = api.submit(new Transaction()
                .key("tour #1")
                .deadlineMs(20_000)
                .lines("put " + FAN + " (\"speed\", 61.5)\nalarm \"on tour\""));
        seen.put("submit", answer);
        seen.put("lookUp", api.lookUp("tour #1", null));
        seen.put("readBag", api.readBag(FAN, "(\"speed\", > 60)", null));
        seen.put("history", api.history("b01", "tour #1", OffsetDateTime.now().minusHours(1), null, null, null));
        seen.put("why", api.why(FAN));
        seen.put("getTimeline", api.getTimeline(answer.getTxn()));
        seen.put("listDevices", api.listDevices("lab-2 fan", "b01", null, null, null));
        seen.put("listSettings", api.listSettings(null, null, null, null, null));
        seen.put("changeSetting", api.changeSetting(new SettingChange().key("tour-setting").name("b01/none").value(1).why("a tour")));
        seen.put("listRules", api.listRules(null, null, null, null));
        seen.put("listLocks", api.listLocks(null, null, null));
        seen.put("listBatteries", api.listBatteries(null, null, null, null, null));
        seen.put("listSlow", api.listSlow(null, null, null, null));
        seen.put("listLinks", api.listLinks(null, null, null));
        seen.put("listZones", api.listZones(null, null, null, null, null));
        seen.put("listPoints", api.listPoints(null, null, null, null, null, null, null));
        seen.put("listTimelines", api.listTimelines(null, null, null));
        seen.put("listCells", api.listCells(null, null, null));
        seen.put("getWaits", api.getWaits(null));
        seen.put("dumpBags", api.dumpBags("b01"));
        seen.put("status", api.status());
        String alarm = api.status().getBuildings().get(0).getAlarms().stream()
                .filter(open -> open.getText().contains("on tour"))
                .findFirst()
                .orElseThrow()
                .getId();
        seen.put("acknowledge", api.acknowledgeAlarm(new AcknowledgeAlarmRequest().building("b01").id(alarm)));
        seen.put("disableRule", api.disableRule(new DisableRuleRequest().rule("settle").forMs(1L)));
        seen.put("createToken", api.createToken(new Token().name("tour").role(Token.RoleEnum.OPERATOR)));
        seen.put("me", api.me());
        seen.put("listTokens", api.listTokens());
        seen.put("revokeToken", api.revokeToken("tour"));
        seen.put("applySite", api.applySite(new Site().files(api.siteSource(1L).getFiles()).base(1L)));
        seen.put("siteVersions", api.siteVersions());
        seen.put("actions", api.actions(null, null, null, null, null));
        seen.put("getUnit", api.getUnit(FAN));
        seen.put("compare", api.compare(new CompareRequest()));
        try {
            api.readBag("b01/nothing", null, null);
        } catch (ApiException refused) {
            seen.put("refusal", json.readValue(refused.getResponseBody(), org.openapitools.client.model.Error.class));
        }
        System.out.println(json.writeValueAsString(seen));
    }
}

package org.rouse.bacnet.codec;

import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The names of BACnet's commoner units, which it numbers from zero in this order. */
public final class EngineeringUnits {
    private static final int NO_UNITS = 95;
    private static final List<String> NAMES = List.of("""
            square-meters square-feet milliamperes amperes ohms volts kilovolts megavolts volt-amperes kilovolt-amperes
            megavolt-amperes volt-amperes-reactive kilovolt-amperes-reactive megavolt-amperes-reactive degrees-phase
            power-factor joules kilojoules watt-hours kilowatt-hours btus therms ton-hours joules-per-kilogram-dry-air
            btus-per-pound-dry-air cycles-per-hour cycles-per-minute hertz grams-of-water-per-kilogram-dry-air
            percent-relative-humidity millimeters meters inches feet watts-per-square-foot watts-per-square-meter lumens
            luxes foot-candles kilograms pounds-mass tons kilograms-per-second kilograms-per-minute kilograms-per-hour
            pounds-mass-per-minute pounds-mass-per-hour watts kilowatts megawatts btus-per-hour horsepower
            tons-refrigeration pascals kilopascals bars pounds-force-per-square-inch centimeters-of-water inches-of-water
            millimeters-of-mercury centimeters-of-mercury inches-of-mercury degrees-celsius degrees-kelvin
            degrees-fahrenheit degree-days-celsius degree-days-fahrenheit years months weeks days hours minutes seconds
            meters-per-second kilometers-per-hour feet-per-second feet-per-minute miles-per-hour cubic-feet cubic-meters
            imperial-gallons liters us-gallons cubic-feet-per-minute cubic-meters-per-second imperial-gallons-per-minute
            liters-per-second liters-per-minute us-gallons-per-minute degrees-angular degrees-celsius-per-hour
            degrees-celsius-per-minute degrees-fahrenheit-per-hour degrees-fahrenheit-per-minute no-units
            parts-per-million parts-per-billion percent percent-per-second per-minute per-second psi-per-degree-fahrenheit
            radians revolutions-per-minute currency1 currency2 currency3 currency4 currency5 currency6 currency7 currency8
            currency9 currency10 square-inches square-centimeters btus-per-pound centimeters pounds-mass-per-second
            delta-degrees-fahrenheit delta-degrees-kelvin kilohms megohms millivolts kilojoules-per-kilogram megajoules
            joules-per-degree-kelvin joules-per-kilogram-degree-kelvin kilohertz megahertz per-hour milliwatts
            hectopascals millibars cubic-meters-per-hour liters-per-hour""".split("\\s+", -1));

    private static final Map<String, String> SYMBOLS = Map.of(
            "°C",
            "degrees-celsius",
            "°F",
            "degrees-fahrenheit",
            "%",
            "percent",
            "ppm",
            "parts-per-million",
            "Pa",
            "pascals");

    private EngineeringUnits() {}

    /** Empty for no unit. */
    public static String name(int code) {
        return code == NO_UNITS ? "" : code >= 0 && code < NAMES.size() ? NAMES.get(code) : "unit-" + code;
    }

    /** A name that is not known means no unit. */
    public static int code(String name) {
        int code = NAMES.indexOf(SYMBOLS.getOrDefault(name, name.toLowerCase(Locale.ROOT)));
        return code < 0 ? NO_UNITS : code;
    }
}
